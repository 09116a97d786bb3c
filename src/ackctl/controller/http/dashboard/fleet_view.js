// The fleet at a glance: counts, one cell for each cluster, and the list with problems first.

import { countServingReplicas, createBadge, createElement, formatCount, formatDateTime, getSeverity } from "./elements.js";
import { selectClusters } from "./selection.js";
import { updateChildren } from "./update.js";

const STATES_BY_URGENCY = ["blocked", "degraded", "paused", "resizing", "ready", "deleted", "released"];
const MAX_ROW_COUNT = 500;
const RECENT_FAILOVER_SECONDS = 24 * 3600;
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
  const unknownCount = clusters.filter((cluster) => cluster.writes === "unknown").length;
  if (unknownCount) badges.unshift(createBadge("unknown", `${unknownCount} with writes unknown`));
  const outageCount = clusters.filter((cluster) => getSeverity(cluster) === "outage").length;
  if (outageCount) badges.unshift(createBadge("outage", `${outageCount} not taking writes`));
  const total = createElement("strong", {}, formatCount(clusters.length, "cluster"));
  updateChildren(document.getElementById("counts"), [total, ...badges]);

  const reachableCount = fleet.hosts.filter((host) => host.is_reachable).length;
  const lowCount = fleet.hosts.filter((host) => host.disk?.is_low).length;
  const atRiskCount = clusters.filter((cluster) => cluster.survives_zone_loss === false).length;
  const hasZones = new Set(fleet.hosts.map((host) => host.zone)).size > 1;
  document.getElementById("resources").textContent = [
    `${reachableCount} of ${formatCount(fleet.hosts.length, "host")} reachable`,
    ...(lowCount ? [`${lowCount} low on disk space`] : []),
    ...(atRiskCount && hasZones ? [`${formatCount(atRiskCount, "cluster")} at risk from a zone loss`] : []),
    `${formatCount(fleet.clone_count, "clone")} running, ${fleet.queued_clone_count} queued`,
    formatCount(fleet.controllers.length, "controller"),
  ].join(" · ");

  const cells = clusters.map((cluster) => {
    const severity = getSeverity(cluster);
    return createElement("a", { href: `#${cluster.name}`, class: severity, title: `${cluster.name}: ${severity}`, tabindex: -1 });
  });
  updateChildren(document.getElementById("grid"), cells);
}

export function renderClusterList(clusters, selectedName, filter) {
  const matches = selectClusters(clusters, filter);
  const rows = matches.slice(0, MAX_ROW_COUNT).map((cluster) => createRow(cluster, cluster.name === selectedName));
  if (matches.length > MAX_ROW_COUNT) {
    rows.push(createElement("p", { class: "muted" }, `${matches.length - MAX_ROW_COUNT} more; use the filter.`));
  } else if (clusters.length && !matches.length) {
    rows.push(createElement("p", { class: "muted" }, "No cluster matches every term."));
  }
  updateChildren(document.getElementById("clusters"), rows);
}

function createRowBadge(cluster) {
  const { state, writes } = cluster;
  if (getSeverity(cluster) === "outage") return createBadge("outage", `writes ${writes}`);
  return writes === "unknown" ? createBadge(state === "blocked" ? state : "unknown", "writes unknown") : createBadge(state);
}

function createRow(cluster, isSelected) {
  const counts = `${countServingReplicas(cluster)}/${cluster.spec.replicas} replicas · K=${cluster.ack_count || "?"}`;
  return createElement(
    "a",
    { class: "row", href: `#${cluster.name}`, "aria-current": isSelected, "data-key": cluster.name },
    createElement("strong", {}, cluster.name),
    createElement("span", { class: "muted" }, counts),
    createRowBadge(cluster),
    cluster.state !== "ready" && createElement("span", { class: "reason muted" }, cluster.reason),
    Date.now() / 1000 - cluster.failed_over_at < RECENT_FAILOVER_SECONDS &&
      createElement("span", { class: "reason warning" }, `failed over at ${formatDateTime(cluster.failed_over_at)} UTC`),
  );
}
