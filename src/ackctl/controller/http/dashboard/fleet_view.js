// The fleet at a glance: counts, one cell for each cluster, and the list with problems first.

import {
  countServingReplicas,
  createBadge,
  createElement,
  formatCount,
  formatLabels,
  updateChildren,
} from "./elements.js";

const STATES_BY_URGENCY = ["blocked", "degraded", "paused", "resizing", "ready"];
const MAX_ROW_COUNT = 500;
const collator = new Intl.Collator("en", { numeric: true });

export function sortByUrgency(clusters) {
  const getRank = (cluster) => 2 * STATES_BY_URGENCY.indexOf(cluster.state) + (cluster.is_gate_open !== false);
  return clusters.toSorted((a, b) => getRank(a) - getRank(b) || collator.compare(a.name, b.name));
}

export function renderSummary(clusters, fleet) {
  const badges = STATES_BY_URGENCY.flatMap((state) => {
    const count = clusters.filter((cluster) => cluster.state === state).length;
    return count ? [createBadge(state, `${count} ${state}`)] : [];
  });
  const total = createElement("strong", {}, formatCount(clusters.length, "cluster"));
  updateChildren(document.getElementById("counts"), [total, ...badges]);

  const reachableCount = fleet.hosts.filter((host) => host.is_reachable).length;
  document.getElementById("resources").textContent = [
    `${reachableCount} of ${formatCount(fleet.hosts.length, "host")} reachable`,
    `${formatCount(fleet.clone_count, "clone")} running, ${fleet.queued_clone_count} queued`,
    formatCount(fleet.controllers.length, "controller"),
  ].join(" · ");

  const cells = clusters.map(({ name, state }) =>
    createElement("a", { href: `#${name}`, class: state, title: `${name}: ${state}`, tabindex: -1 }),
  );
  updateChildren(document.getElementById("grid"), cells);
}

export function renderClusterList(clusters, selectedName, filter) {
  const terms = filter.toLowerCase().split(/\s+/).filter(Boolean);
  const matches = clusters.filter((cluster) => terms.every((term) => getSearchText(cluster).includes(term)));
  const rows = matches.slice(0, MAX_ROW_COUNT).map((cluster) => createRow(cluster, cluster.name === selectedName));
  if (matches.length > MAX_ROW_COUNT) {
    rows.push(createElement("p", { class: "muted" }, `${matches.length - MAX_ROW_COUNT} more; use the filter.`));
  } else if (clusters.length && !matches.length) {
    rows.push(createElement("p", { class: "muted" }, "No cluster matches the filter."));
  }
  updateChildren(document.getElementById("clusters"), rows);
}

function getSearchText(cluster) {
  const hosts = cluster.instances.map((instance) => instance.host);
  return [cluster.name, cluster.state, ...formatLabels(cluster), ...hosts].join(" ").toLowerCase();
}

function createRow(cluster, isSelected) {
  const counts = `${countServingReplicas(cluster)}/${cluster.spec.replicas} replicas · K=${cluster.ack_count}`;
  return createElement(
    "a",
    { class: "row", href: `#${cluster.name}`, "aria-current": isSelected },
    createElement("strong", {}, cluster.name),
    createElement("span", { class: "muted" }, counts),
    createBadge(cluster.state),
    cluster.state !== "ready" && createElement("span", { class: "reason muted" }, cluster.reason),
  );
}
