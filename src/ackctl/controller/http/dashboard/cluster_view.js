// One cluster: K against the floor, topology, commit latency and recent steps.

import {
  countServingReplicas,
  createBadge,
  createElement,
  formatCount,
  formatDuration,
  formatLabels,
  formatSize,
  formatTime,
  updateChildren,
} from "./elements.js";

const PLOT = { width: 900, height: 150, left: 60, right: 10, top: 10, bottom: 22, minSeconds: 30, maxGapSeconds: 10 };

export function renderCluster(cluster, samples, events) {
  updateChildren(document.getElementById("detail"), [
    createHeading(cluster),
    createFigures(cluster),
    createSection("Topology", createTopology(cluster)),
    createSection("Commit latency: mean wait for acks, since this page was opened", createPlot(samples)),
    createSection("Steps and events, newest first (UTC)", createEventTable(events)),
  ]);
}

export function renderMessage(text) {
  updateChildren(document.getElementById("detail"), [createElement("p", { class: "muted" }, text)]);
}

function createSection(title, content) {
  return createElement("section", {}, createElement("h3", {}, title), content);
}

function createHeading(cluster) {
  const facts = [cluster.spec.engine, `generation ${cluster.generation}`, ...formatLabels(cluster)].join(" · ");
  return createElement(
    "div",
    {},
    createElement("h2", {}, cluster.name, createBadge(cluster.state), createElement("small", { class: "muted" }, facts)),
    createElement("p", {}, cluster.reason),
    cluster.next_action && createElement("p", { class: "action" }, `Next action: ${cluster.next_action}`),
  );
}

function createFigures(cluster) {
  const { spec, ack_count: ackCount, connected_acker_count: ackerCount, is_gate_open: isGateOpen } = cluster;
  const createFigure = (title, value, note, state) =>
    createElement(
      "div",
      { class: `figure ${state}` },
      createElement("h3", {}, title),
      createElement("strong", {}, value),
      createElement("span", { class: "muted" }, note),
    );
  const spareCount = ackerCount - ackCount;
  const servingCount = countServingReplicas(cluster);
  return createElement(
    "div",
    { class: "figures" },
    createFigure(
      "Writes",
      isGateOpen === null ? "unknown" : isGateOpen ? "accepted" : "refused",
      formatCount(Math.round(cluster.commit_rate), "commit") + "/s",
      isGateOpen ? "ready" : "blocked",
    ),
    createFigure(
      "Acks required",
      `K = ${ackCount}`,
      `floor ${spec.ack_floor}, declared ${spec.ack_count}`,
      ackCount === spec.ack_count ? "ready" : cluster.state,
    ),
    createFigure(
      "Ackers connected",
      isGateOpen === null ? "unknown" : ackerCount,
      spareCount < 0 ? `${-spareCount} missing` : `${spareCount} spare`,
      spareCount > 0 ? "ready" : spareCount === 0 ? "degraded" : "blocked",
    ),
    createFigure(
      "Replicas serving",
      servingCount,
      `declared ${spec.replicas}`,
      servingCount === spec.replicas ? "ready" : cluster.state,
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
  const isInTransition = ["provisioning", "cloning", "recovering", "catching_up", "busy", "lagging", "removing"].includes(instance.state);
  const state = instance.state === "serving" ? "ready" : isInTransition ? "resizing" : "blocked";
  const facts = instance.role === "primary" ? ["primary"] : [instance.acking ? "acking" : "not acking"];
  if (instance.lag_seconds !== null) facts.push(`lag ${formatDuration(instance.lag_seconds)}`);
  if (instance.is_draining) facts.push("refuses readers");
  if (instance.busy_with) facts.push(instance.busy_with);
  if (instance.replacement_cause) facts.push(`being replaced (${instance.replacement_cause})`);
  return createElement(
    "div",
    { class: `instance${instance.acking ? " acking" : ""}` },
    createElement("div", { class: "title" }, createElement("strong", {}, instance.name), createBadge(state, instance.state)),
    createElement("div", { class: "muted" }, `${instance.host} · zone ${instance.zone}`),
    instance.clone ? createCloneProgress(instance.clone) : createElement("div", {}, facts.join(" · ")),
    instance.error && createElement("div", { class: "error" }, instance.error),
  );
}

function createCloneProgress(clone) {
  if (clone.donor === null) {
    return createElement("div", {}, clone.queue_position ? `queued at position ${clone.queue_position}` : "queued");
  }
  const remaining = clone.remaining_seconds === null ? "" : `, ${formatDuration(Math.ceil(clone.remaining_seconds))} left`;
  return [
    createElement("progress", { value: clone.copied_bytes, max: clone.total_bytes || 1 }),
    createElement("div", {}, `from ${clone.donor}`),
    createElement("div", {}, `${formatSize(clone.rate)}/s${remaining}`),
  ];
}

function createPlot(samples) {
  if (!samples.length) return createElement("p", { class: "muted" }, "No commit has been observed yet.");
  const end = samples.at(-1).time;
  const start = Math.min(samples[0].time, end - PLOT.minSeconds);
  const peak = Math.max(1e-4, ...samples.map((sample) => sample.latency));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maxLatency = [2, 4, 6, 10].find((factor) => factor * magnitude >= peak) * magnitude;
  const [right, bottom] = [PLOT.width - PLOT.right, PLOT.height - PLOT.bottom];
  const getX = (time) => PLOT.left + ((time - start) / (end - start)) * (right - PLOT.left);
  const getY = (latency) => bottom - (latency / maxLatency) * (bottom - PLOT.top);
  const commands = samples.map(({ time, latency }, index) => {
    const isContinuous = index > 0 && time - samples[index - 1].time <= PLOT.maxGapSeconds;
    return `${isContinuous ? "L" : "M"}${getX(time).toFixed(1)},${getY(latency).toFixed(1)}`;
  });
  const gridLines = [0, maxLatency / 2, maxLatency].flatMap((latency) => [
    createElement("line", { x1: PLOT.left, x2: right, y1: getY(latency), y2: getY(latency) }),
    createElement("text", { x: PLOT.left - 8, y: getY(latency) + 4, "text-anchor": "end" }, formatDuration(latency)),
  ]);
  const label = `Commit latency, now ${formatDuration(samples.at(-1).latency)}`;
  return createElement(
    "svg",
    { viewBox: `0 0 ${PLOT.width} ${PLOT.height}`, role: "img", "aria-label": label },
    gridLines,
    createElement("text", { x: PLOT.left, y: PLOT.height - 4 }, formatTime(start)),
    createElement("text", { x: right, y: PLOT.height - 4, "text-anchor": "end" }, formatTime(end)),
    createElement("path", { d: commands.join("") }),
    createElement("circle", { cx: right, cy: getY(samples.at(-1).latency), r: 3 }),
  );
}

function createEventTable(events) {
  const rows = events.toReversed().map((event) =>
    createElement(
      "tr",
      {},
      createElement("td", { class: "muted", title: new Date(event.time * 1000).toISOString() }, formatTime(event.time)),
      createElement("td", { class: "message" }, event.message),
      createElement("td", { class: "muted" }, event.actor),
    ),
  );
  return createElement("table", {}, createElement("tbody", {}, rows));
}
