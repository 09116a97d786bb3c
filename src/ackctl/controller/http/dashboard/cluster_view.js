// One cluster: K against the floor, topology, stopped copies, commit latency, reports and events.

import {
  countServingReplicas,
  createBadge,
  createElement,
  createSection,
  createTable,
  formatCount,
  formatDateTime,
  formatDuration,
  formatLabels,
  formatSize,
} from "./elements.js";
import { createEventPage, createReports } from "./events_view.js";
import { createPlot } from "./plot.js";
import { createMembership } from "./rollout_view.js";
import { updateChildren } from "./update.js";

// `details` is null until the cluster's history and events have arrived.
export function renderCluster(cluster, details, plotPosition) {
  const reports = createReports(details?.milestones ?? []);
  const parts = [
    createHeading(cluster, details?.rollouts ?? []),
    createFigures(cluster),
    createSection("Topology", [createTopology(cluster), ...createChains(cluster)]),
    details && createSection("Commit latency (UTC)", createPlot(details.latencies, details.milestones, plotPosition)),
    cluster.retained_copies.length + cluster.orphans.length && createSection("Stopped copies", createCopyTable(cluster)),
    reports.length && createSection("Finished resizes (UTC)", createElement("div", { class: "reports" }, reports)),
    details && createSection("Steps and events, newest first (UTC)", createEventPage(details.page)),
  ];
  updateChildren(document.getElementById("detail"), parts.filter(Boolean));
}

export function renderMessage(text) {
  updateChildren(document.getElementById("detail"), [createElement("p", { class: "muted" }, text)]);
}

function createHeading(cluster, rollouts) {
  const facts = [cluster.spec.engine, `generation ${cluster.generation}`, ...formatLabels(cluster)].join(" · ");
  return createElement(
    "div",
    {},
    createElement("h2", {}, cluster.name, createBadge(cluster.state), createElement("small", { class: "muted" }, facts)),
    createElement("p", {}, cluster.reason),
    cluster.next_action && createElement("p", { class: "action" }, `Next action: ${cluster.next_action}`),
    cluster.throttle && createThrottle(cluster.throttle),
    cluster.backup && createBackup(cluster.backup),
    cluster.archive && createArchive(cluster.archive),
    rollouts.toReversed().map(createMembership),
  );
}

function createThrottle({ mode, rate, expires_at: expiresAt, exemption }) {
  const text = `Throttle: ${rate ? `${formatSize(rate)}/s` : mode} until ${formatDateTime(expiresAt)} UTC`;
  return createElement("p", { class: "warning" }, exemption ? `${text}, but ignored while ${exemption}` : text);
}

function createArchive(archive) {
  const facts = [
    archive.archived_until ? `Log archived until ${formatDateTime(archive.archived_until)} UTC` : "The log archive's end is unknown",
    archive.restorable_since && `restorable since ${formatDateTime(archive.restorable_since)} UTC`,
    archive.needs_backup && "the present cannot be restored until a backup completes",
    archive.error,
  ];
  return createElement("p", { class: archive.error || archive.needs_backup ? "warning" : "muted" }, facts.filter(Boolean).join(" · "));
}

function createBackup(backup) {
  const facts = [
    backup.last_finished_at ? `Last backup: ${formatDateTime(backup.last_finished_at)} UTC` : "No complete backup",
    backup.instance && `${backup.instance} has stored ${formatSize(backup.copied_bytes)} of ${formatSize(backup.total_bytes)}`,
    backup.next_start_at && `next at ${formatDateTime(backup.next_start_at)} UTC`,
    backup.error,
  ];
  return createElement("p", { class: backup.error ? "warning" : "muted" }, facts.filter(Boolean).join(" · "));
}

function createLimit(limit) {
  return limit && createElement("div", { class: "muted" }, `limited by ${limit.description}`);
}

function createFigures(cluster) {
  const { spec, ack_count: ackCount, working_acker_count: ackerCount, writes } = cluster;
  const createFigure = (title, value, note, state) =>
    createElement(
      "div",
      { class: `figure ${state}` },
      createElement("h3", {}, title),
      createElement("strong", {}, value),
      createElement("span", { class: "muted" }, note),
    );
  const spareCount = ackerCount - ackCount;
  const spareText = spareCount < 0 ? `${-spareCount} missing` : `${spareCount} spare`;
  const p99 = cluster.commit_p99 ? `, p99 ${formatDuration(cluster.commit_p99)}` : "";
  const remaining = cluster.remaining_seconds ? `, about ${formatDuration(Math.ceil(cluster.remaining_seconds))} left` : "";
  const failoverSeconds = cluster.estimated_failover_seconds;
  // The limit of the alert AckctlFailoverSlow.
  const failoverLimit = Math.max(spec.max_failover_lag ?? 30, 5);
  const flowControl = spec.max_failover_lag ? `backlog limit ${formatDuration(spec.max_failover_lag)}` : "no backlog limit";
  const servingCount = countServingReplicas(cluster);
  return createElement(
    "div",
    { class: "figures" },
    createFigure(
      "Writes",
      writes,
      "commit_rate" in cluster ? `${formatCount(Math.round(cluster.commit_rate), "commit")}/s${p99}` : "commit rate unknown",
      { accepted: "ready", inactive: "unknown", unknown: "unknown" }[writes] ?? "outage",
    ),
    createFigure(
      "Acks required",
      `K = ${ackCount || "?"}`,
      `floor ${spec.ack_floor}, declared ${spec.ack_count}`,
      ackCount === spec.ack_count ? "ready" : cluster.state,
    ),
    createFigure(
      "Working ackers",
      ackerCount ?? "unknown",
      ackerCount === null ? "no report from the primary" : ackCount ? spareText : "K is unknown",
      ackerCount === null || !ackCount || writes === "inactive" ? "unknown" : ["outage", "degraded", "ready"][Math.sign(spareCount) + 1],
    ),
    createFigure(
      "Replicas serving",
      servingCount,
      `declared ${spec.replicas}${remaining}`,
      servingCount === spec.replicas ? "ready" : cluster.state,
    ),
    createFigure(
      "Failover estimate",
      failoverSeconds ? formatDuration(Math.ceil(failoverSeconds)) : "unknown",
      cluster.commit_delay ? `commits delayed by ${formatDuration(cluster.commit_delay)}` : flowControl,
      !failoverSeconds ? "unknown" : failoverSeconds > failoverLimit ? "degraded" : "ready",
    ),
    createFigure(
      "Zone loss",
      { true: "survives", false: "at risk" }[cluster.survives_zone_loss] ?? "unknown",
      cluster.critical_zones.length ? `writes need zone ${cluster.critical_zones.join(", ")}` : "of any one zone",
      { true: "ready", false: "degraded" }[cluster.survives_zone_loss] ?? "unknown",
    ),
  );
}

function createTopology(cluster) {
  const createCards = (role) => cluster.instances.filter((i) => i.role === role).map(createInstanceCard);
  return createElement(
    "div",
    { class: "topology" },
    createElement("div", { class: "primary" }, cluster.primary ? createCards("primary") : "No primary"),
    createElement("div", { class: "replicas" }, createCards("replica")),
  );
}

function createInstanceCard(instance) {
  const isInTransition = ["provisioning", "cloning", "recovering", "catching_up", "warming_up", "withheld", "busy", "lagging", "draining", "removing", "stopping", "restarting"].includes(instance.state);
  const state = { serving: "ready", held: "paused", stopped: "unknown", unverified: "unknown", released: "unknown" }[instance.state] ?? (isInTransition ? "resizing" : "outage");
  const ackState = instance.state === "unreachable" ? "acks unknown" : instance.acking ? "acking" : "not acking";
  const facts = [instance.role === "primary" ? "primary" : ackState];
  if (instance.lag_seconds !== null) facts.push(`lag ${formatDuration(instance.lag_seconds)}`);
  if (instance.engine_version) facts.push(`MySQL ${instance.engine_version}`);
  if (instance.is_draining) facts.push("refuses readers");
  if (instance.busy_with) facts.push(instance.busy_with);
  if (instance.replacement_cause) facts.push(`being replaced (${instance.replacement_cause})`);
  if (instance.verified_at && !instance.difference) facts.push(`verified ${new Date(instance.verified_at * 1000).toLocaleString()}`);
  const notes = [...instance.warnings, ...instance.differing_settings];
  if (instance.pending_options.length) notes.push(`pending until a restart: ${instance.pending_options.join(", ")}`);
  return createElement(
    "div",
    { class: `instance${instance.acking ? " acking" : ""}`, "data-key": instance.name },
    createElement("div", { class: "title" }, createElement("strong", {}, instance.name), createBadge(state, instance.state)),
    createElement("div", { class: "muted" }, `${instance.host} · zone ${instance.zone}`),
    instance.clone ? createCloneProgress(instance) : createElement("div", {}, facts.join(" · ")),
    instance.comparison && createComparisonProgress(instance.comparison),
    createLimit(instance.clone?.limited_by ?? instance.limited_by),
    instance.difference && createElement("div", { class: "error" }, instance.difference),
    instance.disk && createDiskUsage(instance),
    notes.map((note) => createElement("div", { class: "warning" }, note)),
    instance.error && createElement("div", { class: "error" }, instance.error),
  );
}

function createCloneProgress({ name, clone }) {
  if (clone.donor === null) {
    const position = clone.queue_position ? ` at position ${clone.queue_position}` : "";
    return createElement("div", {}, `queued${position}`, clone.queue_budget && ` for ${clone.queue_budget}`);
  }
  const sender = clone.chain[clone.chain.indexOf(name) - 1];
  const remaining = clone.remaining_seconds === null ? "" : `, ${formatDuration(Math.ceil(clone.remaining_seconds))} left`;
  const sent = `${formatSize(clone.link_bytes)} sent${clone.has_basis ? " as a delta" : ""} at ${formatSize(clone.link_rate)}/s`;
  return [
    createElement("progress", { value: clone.copied_bytes, max: clone.total_bytes || 1 }),
    createElement("div", {}, `from ${sender ?? clone.donor}`),
    clone.stalled_seconds === null
      ? createElement("div", {}, clone.total_bytes ? `${formatSize(clone.rate)}/s${remaining}` : "no progress reported")
      : createElement("div", { class: "error" }, `stalled for ${formatDuration(Math.round(clone.stalled_seconds))}`),
    clone.link_bytes > 0 && createElement("div", { class: "muted" }, sent),
  ];
}

function createComparisonProgress(comparison) {
  const remaining = comparison.remaining_seconds === null ? "" : `, ${formatDuration(Math.ceil(comparison.remaining_seconds))} left`;
  return [
    createElement("progress", { value: comparison.compared_bytes, max: comparison.total_bytes || 1 }),
    createElement("div", {}, `comparing ${comparison.tables.join(", ") || "all tables"} with ${comparison.reference}${remaining}`),
    comparison.blocker && createElement("div", { class: "warning" }, comparison.blocker),
  ];
}

function createChains(cluster) {
  const clones = cluster.instances.map(({ clone }) => clone).filter((clone) => clone?.chain.length > 1);
  const routes = new Set(clones.map(({ donor, chain }) => [donor, ...chain].join(" → ")));
  return [...routes].map((route) => createElement("p", { class: "chain" }, `Clone chain: ${route}`));
}

function createDiskUsage({ data_size: dataSize, disk, clone }) {
  const usage = `${formatSize(dataSize)} data · ${formatSize(disk.log_size + disk.relay_log_size)} logs`;
  const free = `${formatSize(disk.free_size)} free${disk.is_low ? " (low)" : ""}`;
  return createElement("div", { class: disk.is_low ? "error" : "muted" }, clone ? free : `${usage} · ${free}`);
}

function createCopyTable(cluster) {
  return createTable("copies", ["Instance", "Host", "Size", "Retained for", "Use"], [
    ...cluster.retained_copies.map((copy) => [
      copy.instance,
      copy.host,
      formatSize(copy.size),
      formatDuration(copy.remaining_seconds),
      copy.reason,
    ]),
    ...cluster.orphans.map(({ instance, host }) => [instance, host, "", "", "an orphan, which only an operator deletes"]),
  ]);
}
