// Polls the API and keeps the state of the page. The URL fragment names the selected cluster or rollout.

import { renderCluster, renderMessage } from "./cluster_view.js";
import { formatTime } from "./elements.js";
import { renderClusterList, renderSummary, sortByUrgency } from "./fleet_view.js";
import { HOSTS_FRAGMENT, renderHosts } from "./hosts_view.js";
import { MARK_LABELS } from "./plot.js";
import { ROLLOUTS_FRAGMENT, renderRollouts, renderRolloutSummaries } from "./rollout_view.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const EVENT_PAGE_SIZE = 40;
const MAX_MILESTONE_COUNT = 100;

const filterInput = document.getElementById("filter");
let clusters = [];
let fleet = null;
let updatedAt = null;
let plotDuration = 900;
let plotPosition = null;
// The `before` parameter of each event page after the newest one.
let pageCursors = [];
// What the selected cluster or rollout needs beyond the fleet's status.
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
  const currentDetails = details?.fragment === location.hash ? details : null;
  if (cluster) renderCluster(cluster, currentDetails, plotPosition);
  else if (location.hash.startsWith(ROLLOUTS_FRAGMENT)) renderRollouts(currentDetails);
  else if (location.hash === HOSTS_FRAGMENT) renderHosts(fleet.hosts);
  else if (clusters.length) renderMessage(`No cluster is named ${location.hash.slice(1)}.`);
  else renderMessage("No clusters. Declare them with ackctl apply.");
}

async function fetchEventPage(selector) {
  const cursor = pageCursors.slice(-1).map((sequence) => ["before", sequence]);
  const { events } = await fetchJson("v1/events", [selector, ["limit", EVENT_PAGE_SIZE + 1], ...cursor]);
  return { events: events.slice(-EVENT_PAGE_SIZE), hasOlder: events.length > EVENT_PAGE_SIZE, hasNewer: cursor.length > 0 };
}

async function fetchClusterDetails(name) {
  const selector = ["cluster", name];
  const duration = plotDuration;
  const kinds = Object.keys(MARK_LABELS).map((kind) => ["kinds", kind]);
  const [latencies, milestones, page, { rollouts }] = await Promise.all([
    fetchJson("v1/history", [selector, ["duration", duration]]),
    fetchJson("v1/events", [selector, ["limit", MAX_MILESTONE_COUNT], ...kinds]),
    fetchEventPage(selector),
    // This route needs the store, and the rest of the page must not.
    fleet.is_store_available ? fetchJson("v1/rollouts", [selector]) : { rollouts: [] },
  ]);
  return { latencies: { ...latencies, duration }, milestones: milestones.events, page, rollouts };
}

async function fetchRolloutDetails(name) {
  if (!name) return fetchJson("v1/rollouts");
  const selector = ["rollout", name];
  const [{ rollouts }, page] = await Promise.all([fetchJson("v1/rollouts", [selector]), fetchEventPage(selector)]);
  return { rollouts, page: { ...page, namesClusters: true } };
}

async function refreshDetails() {
  const fragment = location.hash;
  const cluster = getSelectedCluster();
  if (!cluster && !fragment.startsWith(ROLLOUTS_FRAGMENT)) return;
  const requestNumber = ++detailsRequestCount;
  const result = await (cluster ? fetchClusterDetails(cluster.name) : fetchRolloutDetails(fragment.split("/")[2]));
  if (requestNumber !== detailsRequestCount) return;
  details = { ...result, fragment };
  renderSelection();
}

function movePlotPointer({ target, clientX }) {
  const bounds = target.closest("svg")?.getBoundingClientRect();
  if (!bounds && plotPosition === null) return;
  plotPosition = bounds ? (clientX - bounds.left) / bounds.width : null;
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
    renderRolloutSummaries(fleet);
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
addEventListener("pointermove", movePlotPointer);
addEventListener("pointerdown", movePlotPointer);
filterInput.addEventListener("input", renderSelection);
addEventListener("hashchange", () => {
  pageCursors = [];
  renderSelection();
  refreshDetails().catch(showError);
});
pollFleet();
