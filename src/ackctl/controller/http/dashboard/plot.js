// The latency history, on a logarithmic scale so that one stall flattens nothing.
// Its labels are HTML, so they keep their size at every width.

import { createButton, createElement, formatDuration, formatTime } from "./elements.js";

export const MARK_LABELS = {
  apply: "resize",
  resize: "resize",
  replace: "resize",
  cancel: "resize",
  complete_resize: "complete",
  start_switchover: "switchover",
  start_failover: "failover",
};
const DURATIONS = { "2 min": 120, "15 min": 900, "3 h": 3 * 3600, "12 h": 12 * 3600 };
const SERIES_LABELS = { commit_p99: "commit p99", commit_latency: "mean ack wait" };
const MAX_SAMPLE_INTERVAL = 12;
const MIN_LATENCY = 1e-4;
const SIZE = 1000;

// `position` is that of the pointer, from 0 to 1. With null, the readout shows the latest values.
export function createPlot({ time: end, duration, interval, points }, milestones, position) {
  const start = end - duration;
  const latencies = points.flatMap((point) => (point.has_outage ? [] : [point.commit_p99, point.commit_latency])).filter(Boolean);
  const peak = Math.max(MIN_LATENCY, ...latencies);
  const minExponent = Math.floor(Math.log10(Math.max(MIN_LATENCY, Math.min(peak, ...latencies))));
  const decadeCount = Math.max(1, Math.ceil(Math.log10(peak)) - minExponent);
  const ticks = Array.from({ length: decadeCount + 1 }, (_, index) => 10 ** (minExponent + decadeCount - index));
  const getX = (time) => (((time - start) / duration) * SIZE).toFixed(1);
  const getY = (latency) => ((1 - Math.max(0, Math.log10(latency) - minExponent) / decadeCount) * SIZE).toFixed(1);
  // A point holds until the next one. A longer distance is a period without observations.
  const spans = points.map((point, index) => {
    const nextTime = points[index + 1]?.time ?? end;
    const isContinued = nextTime - point.time <= Math.max(interval, MAX_SAMPLE_INTERVAL);
    return { ...point, endTime: isContinued ? nextTime : point.time + interval };
  });
  const createPath = (name, commands) => createElement("path", { class: name, d: commands.join("") });
  const createLine = (field) =>
    createPath(
      field,
      spans
        .filter((span) => !span.has_outage && span[field] !== null)
        .map(({ time, endTime, [field]: latency }, index, drawn) => {
          return `${drawn[index - 1]?.endTime === time ? "L" : "M"}${getX(time)},${getY(latency)}H${getX(endTime)}`;
        }),
    );
  const createBands = (name, bands) =>
    createPath(name, bands.map(({ time, endTime }) => `M${getX(time)},0H${getX(endTime)}V${SIZE}H${getX(time)}Z`));
  const outages = spans.filter((span) => span.has_outage);
  const marks = milestones.filter((event) => event.time >= start);
  const createMark = ({ kind, time, message }) =>
    createElement(
      "line",
      { class: `mark ${MARK_LABELS[kind]}`, x1: getX(time), x2: getX(time), y2: SIZE },
      createElement("title", {}, `${formatTime(time)} ${message}`),
    );
  const pointerTime = start + position * duration;
  const selected = position === null ? spans.at(-1) : spans.find((span) => span.time <= pointerTime && pointerTime < span.endTime);
  const label = `Commit latency, at most ${formatDuration(peak)}${outages.length ? ", with an outage" : ""}`;
  const createLabels = (name, texts) => createElement("div", { class: name }, texts.map((text) => createElement("span", {}, text)));
  const markNames = [...new Set(marks.map(({ kind }) => MARK_LABELS[kind]))];
  const legend = [
    ...Object.entries(SERIES_LABELS).filter(([field]) => points.some((point) => point[field] !== null)),
    ...markNames.map((name) => [`mark ${name}`, name]),
    ["band outage", "outage"],
    ["band", "unobserved"],
  ];
  return [
    createElement(
      "div",
      { class: "plot" },
      createLabels("y-axis", ticks.map(formatDuration)),
      createElement(
        "svg",
        { viewBox: `0 0 ${SIZE} ${SIZE}`, preserveAspectRatio: "none", role: "img", "aria-label": label },
        createBands("observed", spans),
        createBands("outage", outages),
        createPath("ticks", ticks.slice(1, -1).map((latency) => `M0,${getY(latency)}H${SIZE}`)),
        createPath("pointer", position === null ? [] : [`M${position * SIZE},0V${SIZE}`]),
        marks.map(createMark),
        Object.keys(SERIES_LABELS).map(createLine),
      ),
      createLabels("x-axis", [start, start + duration / 2, end].map(formatTime)),
    ),
    createElement("output", {}, selected ? formatReadout(selected) : "unobserved"),
    createElement("div", { class: "legend" }, legend.map(([name, text]) => createElement("span", { class: name }, text))),
    createElement(
      "div",
      { class: "buttons" },
      Object.entries(DURATIONS).map(([text, value]) => createButton(text, "duration", value, value !== duration)),
    ),
  ];
}

function formatReadout(point) {
  const values = Object.entries(SERIES_LABELS).map(([field, label]) => `${label} ${formatDuration(point[field])}`);
  return `${formatTime(point.time)}: ${point.has_outage ? "outage" : values.join(", ")}`;
}
