// Polls the API and keeps the state of the page. The URL fragment names the selected cluster.

import { renderCluster, renderMessage } from "./cluster_view.js";
import { formatTime } from "./elements.js";
import { renderClusterList, renderSummary, sortByUrgency } from "./fleet_view.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;
const MAX_SAMPLE_COUNT = 450;
const EVENT_COUNT = 40;

const filterInput = document.getElementById("filter");
const samplesByCluster = new Map();
const eventsByCluster = new Map();
let clusters = [];
let updatedAt = null;

async function fetchJson(path) {
  // fetch rejects a URL that inherits credentials from the address bar.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`${path} returned HTTP status ${response.status}`);
  return response.json();
}

function getSelectedName() {
  return location.hash.slice(1) || clusters[0]?.name;
}

function renderSelection() {
  const name = getSelectedName();
  const cluster = clusters.find((candidate) => candidate.name === name);
  renderClusterList(clusters, name, filterInput.value);
  if (cluster) renderCluster(cluster, samplesByCluster.get(name) ?? [], eventsByCluster.get(name) ?? []);
  else renderMessage(name ? `No cluster is named ${name}.` : "No clusters. Declare them with ackctl apply.");
}

function recordSamples(time) {
  for (const { name, commit_latency: latency } of clusters) {
    if (latency === null) continue;
    if (!samplesByCluster.has(name)) samplesByCluster.set(name, []);
    const samples = samplesByCluster.get(name);
    if (samples.push({ time, latency }) > MAX_SAMPLE_COUNT) samples.shift();
  }
}

async function refreshEvents() {
  const name = getSelectedName();
  if (!clusters.some((cluster) => cluster.name === name)) return;
  const { events } = await fetchJson(`v1/events?${new URLSearchParams({ cluster: name, limit: EVENT_COUNT })}`);
  eventsByCluster.set(name, events);
  renderSelection();
}

function showError(error) {
  const banner = document.getElementById("error");
  banner.hidden = !error;
  document.body.classList.toggle("stale", Boolean(error));
  const age = updatedAt ? ` This page shows the state at ${formatTime(updatedAt)} UTC.` : "";
  banner.textContent = error ? `The controller does not answer: ${error.message}.${age}` : "";
}

async function pollFleet() {
  try {
    const [status, fleet] = await Promise.all([fetchJson("v1/status"), fetchJson("v1/fleet")]);
    clusters = sortByUrgency(status.clusters);
    updatedAt = Date.now() / 1000;
    recordSamples(updatedAt);
    renderSummary(clusters, fleet);
    renderSelection();
    await refreshEvents();
    showError(null);
  } catch (error) {
    showError(error);
  }
  setTimeout(pollFleet, POLL_INTERVAL_MS);
}

filterInput.addEventListener("input", renderSelection);
addEventListener("hashchange", () => {
  renderSelection();
  refreshEvents().catch(showError);
});
pollFleet();
