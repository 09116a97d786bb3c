"""Formats a run's result: a table of each host's usage in each phase, and a short summary."""

from benchmarks.reference.fleet import Json
from benchmarks.reference.monitor import HARNESS
from benchmarks.reference.parameters import MB

MAX_SUMMARY_LENGTH = 1790
MAX_PROBLEM_LENGTH = 200
MIN_LISTED_CORES = 0.02


def format_usage(result: Json) -> str:
    lines = ["host     phase       seconds  read write MB/s  IOPS  sent received  cores by process kind"]
    for host, phases in result["usage"].items():
        for phase, rates in phases.items():
            start, end = result["phases"][phase]
            names = ("disk_read_bytes", "disk_write_bytes", "sent_bytes", "received_bytes")
            read, written, sent, received = (rates.get(name, 0) / MB for name in names)
            kinds = ", ".join(
                f"{name.removeprefix('cpu_')} {cores:.2f}"
                for name, cores in sorted(rates.items(), key=lambda item: -item[1])
                if name.startswith("cpu_") and cores >= MIN_LISTED_CORES
            )
            iops = rates.get("disk_reads", 0) + rates.get("disk_writes", 0)
            lines.append(
                f"{host:8} {phase:11} {end - start:7.1f} {read:5.0f} {written:5.0f} {iops:10.0f} {sent:5.0f} "
                f"{received:8.0f}  {rates['cpu']:.2f}: {kinds}"
            )
    return "\n".join(lines)


def _format_time(result: Json) -> str:
    if result["ready_seconds"] is None:
        text = "NOT READY"
    else:
        text = f"ready {result['ready_seconds']:.1f} s = {result['time_over_t']:.2f} T"
    text += f" (T {result['t_seconds']:.0f} s, {result['data_size'] / MB:.0f} MB)"
    if result["plan_seconds"] is not None:
        text += f"; plan {result['plan_seconds']:.0f} s"
    if (error := result["worst_status_error"]) is not None:
        text += f"; status estimate {result['status_error_at_quarter']:+.0%} at 1/4, worst {error:+.0%}"
    return text if result["change_seconds"] is None else f"{text}; change at {result['change_seconds']:.0f} s"


def _format_cluster(name: str, cluster: Json) -> str:
    before, during = cluster["baseline"], cluster["operation"]
    text = (
        f"{name} {cluster['rate']:.0f}/s: p50 {before['p50'] * 1000:.1f}>{during['p50'] * 1000:.1f} "
        f"p99 {before['p99'] * 1000:.1f}>{during['p99'] * 1000:.1f} ms, ratio {cluster['ratio']:.2f}, "
        f"worst 5 s {cluster['worst_window_ratio']:.2f} "
        f"(baseline {before['worst_window_p99'] / before['p99']:.2f}), "
        f"stall {during['longest_stall'] * 1000:.0f} max {cluster['max_latency'] * 1000:.0f} ms, "
        f"failed {during['failed_count']}, "
        f"lag {cluster['max_lag']['baseline']:.1f}>{cluster['max_lag']['total']:.1f} s"
    )
    if "seconds_until_under_2" in cluster:
        text += f", under 2 after {cluster['seconds_until_under_2']:.0f} s"
    return text


def _format_phases(result: Json) -> list[str]:
    if not (recipients := list(result["recipients"].values())):
        return []
    ends = {phase: sorted(item["ends"][phase] for item in recipients) for phase in recipients[0]["ends"]}
    resource, seconds = next(iter(result["time_limits"].items()))
    copied_size, link_size = (
        max(item[key] for item in recipients) / MB for key in ("copied_bytes", "link_bytes")
    )
    shares = ", ".join(f"{name} {share:.0%}" for name, share in result["spare_shares"].items())
    excess = copied_size * MB / result["data_size"] - 1
    label = "phase ends" if result["ready_seconds"] else "phase ends until the timeout"
    return [
        f"{label}, first/last: " + ", ".join(f"{name} {s[0]:.1f}/{s[-1]:.1f}" for name, s in ends.items()),
        f"copied {copied_size:.0f} MB ({excess:+.0%}), link {link_size:.0f} MB; "
        f"limit {seconds:.1f} s ({resource}){shares and '; spare share: '}{shares}",
    ]


def _format_hosts(result: Json) -> str:
    def format_host(phases: Json) -> str:
        before, during = phases["baseline"], phases.get("copy", phases["total"])
        sizes = (
            sum(rates.get(f"disk_{name}_bytes", 0) for name in ("read", "write"))
            for rates in (before, during)
        )
        return "{:.1f}>{:.1f} {:.0f}>{:.0f}".format(
            before["cpu"], during["cpu"], *(size / MB for size in sizes)
        )

    hosts = (f"{name} {format_host(phases)}" for name, phases in result["usage"].items())
    machine = result["usage"][HARNESS]["total"]
    other_cores = machine["machine_busy"] - sum(phases["total"]["cpu"] for phases in result["usage"].values())
    return (
        f"cores and disk MB/s, baseline>copy: {', '.join(hosts)}; "
        f"kernel and other programs {other_cores:.1f} cores, steal {machine['machine_steal']:.1f}"
    )


def format_summary(title: str, result: Json) -> str:
    problems = result["problems"]
    copy_count = result["compared_copy_count"] + result["uncompared_copy_count"]
    verdict = f"FAILED ({len(problems)}): {problems[0][:MAX_PROBLEM_LENGTH]}" if problems else "ok"
    verification = f"; verify {result['verify_seconds']:.0f} s" if "verify_seconds" in result else ""
    lines = [
        f"{title}: set-up {result['setup_seconds']:.0f} s, run {result['run_seconds']:.0f} s",
        f"checks {verdict}; {result['checked_write_count']} writes, "
        f"{result['compared_copy_count']} of {copy_count} copies compared{verification}",
        _format_time(result),
        *(_format_cluster(name, cluster) for name, cluster in result["clusters"].items()),
        *_format_phases(result),
        _format_hosts(result),
    ]
    return "\n".join(lines)[:MAX_SUMMARY_LENGTH]
