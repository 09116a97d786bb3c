// The fleet at a glance: counts, rollouts, one cell for each cluster, and the list with problems first.

import {
  countServingReplicas,
  createBadge,
  createElement,
  formatCount,
  formatDateTime,
  getSeverity,
  updateChildren,
} from "./elements.js";
import { selectClusters } from "./selection.js";

const STATES_BY_URGENCY = ["blocked", "degraded", "paused", "resizing", "ready", "deleted", "released"];
const MAX_ROW_COUNT = 500;
const collator = new Intl.Collator("en", { numeric: true });

export function sortByUrgency(clusters) {
  const getRank = (cluster) => ["outage", ...STATES_BY_URGENCY].indexOf(getSeverity(cluster));
  return clusters.toSorted((a, b) => getRank(a) - getRank(b) || collator.compare(a.name, b.name));
}

export function renderSummary(clusters, fleet) {
  const badges = STATES_BY_URGENCY.flatMap((state) => {
    const count = clusters.filter((cluster) => cluster.state === state).length;
    return count ? [createBadge(state, `${count} ${state}`)] : [];
  });
  const outageCount = clusters.filter((cluster) => getSeverity(cluster) === "outage").length;
  if (outageCount) badges.unshift(createBadge("outage", `${outageCount} not taking writes`));
  const total = createElement("strong", {}, formatCount(clusters.length, "cluster"));
  updateChildren(document.getElementById("counts"), [total, ...badges]);

  const reachableCount = fleet.hosts.filter((host) => host.is_reachable).length;
  const lowCount = fleet.hosts.filter((host) => host.disk?.is_low).length;
  document.getElementById("resources").textContent = [
    `${reachableCount} of ${formatCount(fleet.hosts.length, "host")} reachable`,
    ...(lowCount ? [`${lowCount} low on disk space`] : []),
    `${formatCount(fleet.clone_count, "clone")} running, ${fleet.queued_clone_count} queued`,
    formatCount(fleet.controllers.length, "controller"),
  ].join(" · ");

  const cells = clusters.map((cluster) => {
    const severity = getSeverity(cluster);
    return createElement("a", { href: `#${cluster.name}`, class: severity, title: `${cluster.name}: ${severity}`, tabindex: -1 });
  });
  updateChildren(document.getElementById("grid"), cells);
}

export function renderRollouts(rollouts) {
  updateChildren(document.getElementById("rollouts"), rollouts.map(createRollout));
}

function createRollout(rollout) {
  const counts = Object.entries(rollout.cluster_counts).filter(([, count]) => count);
  const totalCount = counts.reduce((sum, [, count]) => sum + count, 0);
  const { pending = 0, changing = 0 } = rollout.cluster_counts;
  const times = Object.entries({
    starts: rollout.phase === "scheduled" && rollout.start_at,
    "estimated end": rollout.estimated_finish_at,
    deadline: rollout.ready_by,
    reverts: rollout.revert_at,
  });
  const facts = [
    counts.map(([state, count]) => `${count} ${state}`).join(", "),
    rollout.reason,
    ...times.filter(([, time]) => time).map(([label, time]) => `${label} ${formatDateTime(time)} UTC`),
  ];
  const problems = [rollout.deadline_problem, rollout.next_action && `Next action: ${rollout.next_action}`];
  return createElement(
    "div",
    { class: "rollout" },
    createElement("strong", {}, `Rollout ${rollout.name}: ${rollout.description}`),
    createBadge({ halted: "blocked", paused: "paused" }[rollout.state] ?? "resizing", rollout.state),
    createElement("progress", { value: totalCount - pending - changing, max: totalCount }),
    createElement("span", { class: "muted" }, facts.join(" · ")),
    problems.map((problem) => problem && createElement("span", { class: "error" }, problem)),
  );
}

export function renderClusterList(clusters, selectedName, filter) {
  const matches = selectClusters(clusters, filter);
  const rows = matches.slice(0, MAX_ROW_COUNT).map((cluster) => createRow(cluster, cluster.name === selectedName));
  if (matches.length > MAX_ROW_COUNT) {
    rows.push(createElement("p", { class: "muted" }, `${matches.length - MAX_ROW_COUNT} more; use the filter.`));
  } else if (clusters.length && !matches.length) {
    rows.push(createElement("p", { class: "muted" }, "No cluster matches. Use * for a part of a name."));
  }
  updateChildren(document.getElementById("clusters"), rows);
}

function createRow(cluster, isSelected) {
  const counts = `${countServingReplicas(cluster)}/${cluster.spec.replicas} replicas · K=${cluster.ack_count}`;
  return createElement(
    "a",
    { class: "row", href: `#${cluster.name}`, "aria-current": isSelected },
    createElement("strong", {}, cluster.name),
    createElement("span", { class: "muted" }, counts),
    getSeverity(cluster) === "outage" ? createBadge("outage", `writes ${cluster.writes}`) : createBadge(cluster.state),
    cluster.state !== "ready" && createElement("span", { class: "reason muted" }, cluster.reason),
  );
}
