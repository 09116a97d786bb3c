// The reports of a cluster's resizes, and one page of its events.

import { createButton, createElement, createLink, createTable, formatDateTime, formatDuration } from "./elements.js";

const MAX_REPORT_COUNT = 3;

export function createReports(milestones) {
  return milestones.filter((event) => event.details.report).slice(-MAX_REPORT_COUNT).toReversed().map(createReport);
}

function createReport({ time, details: { generation, report } }) {
  const formatChange = (before, during) =>
    `${formatDuration(before)} before, ${formatDuration(during)} during` +
    (before && during ? ` (${(during / before).toFixed(1)}×)` : "");
  const formatTotal = (count) =>
    count === null ? "unknown" : `${report.is_partial ? "at least " : ""}${count.toLocaleString("en")}`;
  const estimate = report.estimated_seconds === null ? "" : ` (estimate ${formatDuration(report.estimated_seconds)})`;
  const facts = [
    ["Changed", Object.entries(report.changed_counts ?? {}).map(([name, counts]) => `${name} ${counts.join(" → ")}`).join(", ")],
    ["Added", report.added_instances?.join(", ")],
    ["Removed", report.removed_instances?.join(", ")],
    ["Duration", formatDuration(report.seconds) + estimate],
    ["Queued or held", report.held_seconds && formatDuration(report.held_seconds)],
    ["Commit p99", formatChange(report.p99_before, report.p99_during)],
    ["Mean ack wait", formatChange(report.ack_wait_before, report.ack_wait_during)],
    ["Commits", formatTotal(report.transaction_count)],
    ["Refused writes", formatTotal(report.refused_write_count)],
    ["Write gate closed", report.closed_seconds && formatDuration(report.closed_seconds)],
    ["Unobserved", report.unobserved_seconds && formatDuration(report.unobserved_seconds)],
    ...report.removals.map(({ instance, barrier, holders }) => [
      "Removal proof",
      `${instance}: barrier ${barrier} is applied on ${holders.join(", ")}`,
    ]),
  ];
  const createFact = ([term, value]) => (value ? [createElement("dt", {}, term), createElement("dd", {}, value)] : []);
  return createElement(
    "div",
    { class: "report", "data-key": generation },
    createElement("strong", {}, `Generation ${generation}, ${report.is_cancelled ? "cancelled" : "complete"} at ${formatDateTime(time)}`),
    createElement("dl", {}, facts.flatMap(createFact)),
  );
}

export function createEventPage({ events, hasOlder, hasNewer, namesClusters }) {
  const rows = events.toReversed().map(({ time, cluster, kind, message, actor }) => [
    formatDateTime(time),
    createElement(/failover|promote|switchover|resize|blocked/.test(kind) ? "strong" : "span", {}, namesClusters && cluster && [createLink(`#${cluster}`, cluster), " "], message),
    actor,
  ]);
  return [
    createTable("events", [], rows, events.map(({ sequence }) => sequence).reverse()),
    createElement(
      "div",
      { class: "buttons" },
      createButton("Newer", "newer", "", hasNewer),
      createButton("Older", "older", events[0]?.sequence, hasOlder),
    ),
  ];
}
