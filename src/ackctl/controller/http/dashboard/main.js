// Polls the API and keeps the state of the page. The URL fragment names the selected cluster.

import { renderCluster, renderMessage } from "./cluster_view.js";
import { formatTime } from "./elements.js";
import { renderClusterList, renderRollouts, renderSummary, sortByUrgency } from "./fleet_view.js";
import { HOSTS_FRAGMENT, renderHosts } from "./hosts_view.js";
import { MARK_LABELS } from "./plot.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const EVENT_PAGE_SIZE = 40;
const MAX_MILESTONE_COUNT = 100;

const filterInput = document.getElementById("filter");
let clusters = [];
let fleet = null;
let updatedAt = null;
let plotDuration = 900;
// The `before` parameter of each event page after the newest one.
let pageCursors = [];
// The history and the events of the selected cluster.
let details = null;
let detailsRequestCount = 0;

async function fetchJson(path, parameters = []) {
  // fetch rejects a URL that inherits credentials from the address bar.
  const url = new URL(`${path}?${new URLSearchParams(parameters)}`, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch((error) => {
    throw new Error(`The controller does not answer: ${error.message}`);
  });
  if (response.ok) return response.json();
  if (response.status === 401) throw new Error("The controller rejects the token. Reload the page and log in again");
  const { message } = await response.json().catch(() => ({ message: response.statusText }));
  throw new Error(`The controller answers ${path} with HTTP status ${response.status}: ${message}`);
}

function getSelectedCluster() {
  return clusters.find(({ name }) => `#${name}` === location.hash);
}

function renderSelection() {
  if (!fleet) return;
  const cluster = getSelectedCluster();
  renderClusterList(clusters, cluster?.name, filterInput.value);
  if (cluster) renderCluster(cluster, details?.name === cluster.name ? details : null);
  else if (location.hash === HOSTS_FRAGMENT) renderHosts(fleet.hosts);
  else if (clusters.length) renderMessage(`No cluster is named ${location.hash.slice(1)}.`);
  else renderMessage("No clusters. Declare them with ackctl apply.");
}

async function refreshDetails() {
  const name = getSelectedCluster()?.name;
  if (!name) return;
  const requestNumber = ++detailsRequestCount;
  const fetchForCluster = (path, ...parameters) => fetchJson(path, [["cluster", name], ...parameters]);
  const kinds = Object.keys(MARK_LABELS).map((kind) => ["kinds", kind]);
  const cursor = pageCursors.slice(-1).map((sequence) => ["before", sequence]);
  const [latencies, milestones, page] = await Promise.all([
    fetchForCluster("v1/history", ["duration", plotDuration]),
    fetchForCluster("v1/events", ["limit", MAX_MILESTONE_COUNT], ...kinds),
    fetchForCluster("v1/events", ["limit", EVENT_PAGE_SIZE + 1], ...cursor),
  ]);
  if (requestNumber !== detailsRequestCount) return;
  details = {
    name,
    latencies: { ...latencies, duration: plotDuration },
    milestones: milestones.events,
    page: {
      events: page.events.slice(-EVENT_PAGE_SIZE),
      hasOlder: page.events.length > EVENT_PAGE_SIZE,
      hasNewer: cursor.length > 0,
    },
  };
  renderSelection();
}

function showError(error) {
  const banner = document.getElementById("error");
  banner.hidden = !error;
  document.body.classList.toggle("stale", Boolean(error));
  const age = updatedAt ? ` This page shows the state at ${formatTime(updatedAt)} UTC.` : "";
  banner.textContent = error ? `${error.message}.${age}` : "";
}

async function pollFleet() {
  try {
    const [status, fleetResponse] = await Promise.all([fetchJson("v1/status"), fetchJson("v1/fleet")]);
    clusters = sortByUrgency(status.clusters);
    fleet = fleetResponse;
    updatedAt = Date.now() / 1000;
    if (!location.hash && clusters.length) location.replace(`#${clusters[0].name}`);
    renderSummary(clusters, fleet);
    renderRollouts(fleet.rollouts);
    renderSelection();
    await refreshDetails();
    showError(null);
  } catch (error) {
    showError(error);
  }
  setTimeout(pollFleet, POLL_INTERVAL_MS);
}

document.getElementById("detail").addEventListener("click", ({ target: { name, value } }) => {
  if (name === "duration") plotDuration = Number(value);
  else if (name === "older" && pageCursors.at(-1) !== value) pageCursors.push(value);
  else if (name === "newer") pageCursors.pop();
  else return;
  refreshDetails().catch(showError);
});
filterInput.addEventListener("input", renderSelection);
addEventListener("hashchange", () => {
  pageCursors = [];
  renderSelection();
  refreshDetails().catch(showError);
});
pollFleet();
