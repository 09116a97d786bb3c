// DOM construction and formatting. Text from the API only ever becomes text nodes.

const SVG_TAGS = new Set(["svg", "path", "line", "title"]);

export function createElement(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter((child) => child || child === 0));
  return element;
}

export function createSection(title, content) {
  return createElement("section", { "data-key": title }, createElement("h3", {}, title), content);
}

export function createLink(href, text) {
  return createElement("a", { href }, text);
}

// `keys` identifies the rows from one refresh to the next. The default is the text of the first cell.
export function createTable(name, titles, rows, keys = rows.map(([cell]) => cell.textContent ?? cell)) {
  const createRow = (tag, cells, key = "") => createElement("tr", { "data-key": key }, cells.map((cell) => createElement(tag, {}, cell)));
  const head = titles.length > 0 && createElement("thead", {}, createRow("th", titles));
  const body = createElement("tbody", {}, rows.map((cells, index) => createRow("td", cells, keys[index])));
  return createElement("div", { class: `table ${name}` }, createElement("table", {}, head, body));
}

export function createButton(text, name, value, isEnabled) {
  return createElement("button", { name, value, ...(!isEnabled && { disabled: "" }) }, text);
}

export function getSeverity(cluster) {
  return ["refused", "unavailable"].includes(cluster.writes) ? "outage" : cluster.state;
}

export function createBadge(state, text = state) {
  return createElement("span", { class: `badge ${state}` }, text);
}

export function countServingReplicas(cluster) {
  return cluster.instances.filter(({ role, state }) => role === "replica" && state === "serving").length;
}

export function formatLabels(cluster) {
  return Object.entries(cluster.spec.labels).map((pair) => pair.join("="));
}

export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatDuration(seconds) {
  if (seconds === null) return "unknown";
  if (seconds < 1) return `${Number((seconds * 1000).toPrecision(3))}\u00a0ms`;
  if (seconds < 120) return `${Number(seconds.toPrecision(3))} s`;
  const minutes = Math.round(seconds / 60);
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export function formatSize(bytes) {
  if (bytes === null) return "unknown";
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${Number((bytes / 1000 ** exponent).toPrecision(3))}\u00a0${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

export function formatDateTime(epochSeconds) {
  return new Date(epochSeconds * 1000).toISOString().slice(0, 19).replace("T", " ");
}

export function formatTime(epochSeconds) {
  return formatDateTime(epochSeconds).slice(11);
}
