// Rollouts: their summaries above the clusters, the list of all, and one with its clusters and events.

import { createBadge, createElement, createLink, createSection, createTable, formatDateTime, formatDuration } from "./elements.js";
import { createEventPage } from "./events_view.js";
import { updateChildren } from "./update.js";

// No cluster name contains a slash.
export const ROLLOUTS_FRAGMENT = "#/rollouts";
const BADGE_STATES = { halted: "blocked", paused: "paused", completed: "ready", cancelled: "unknown" };

export function renderRolloutSummaries({ rollouts, last_finished_rollout: lastFinished }) {
  const getRank = (rollout) => (rollout.next_action ? 0 : rollout.deadline_problem ? 1 : 2);
  const sorted = rollouts.toSorted((a, b) => getRank(a) - getRank(b));
  updateChildren(document.getElementById("rollouts"), [...sorted, lastFinished].filter(Boolean).map(createSummary));
}

// `details` is null until the rollouts have arrived. It has a page of events if one rollout is selected.
export function renderRollouts(details) {
  const rollouts = details?.rollouts.toReversed() ?? [];
  const parts = [createElement("h2", {}, createLink(ROLLOUTS_FRAGMENT, "Rollouts")), ...rollouts.map(createSummary)];
  if (details?.page) {
    const rows = rollouts[0].clusters.map(({ name, state, skip_cause: cause }) => [createLink(`#${name}`, name), state, cause]);
    parts.push(
      createSection("Events, newest first (UTC)", createEventPage(details.page)),
      createSection("Clusters, in the order of their starts", createTable("entries", [], rows)),
    );
  } else if (details && !rollouts.length) {
    parts.push(createElement("p", { class: "muted" }, "No rollout has run in the last 24 hours."));
  }
  updateChildren(document.getElementById("detail"), parts);
}

// `rollout.clusters` has only the cluster that is shown.
export function createMembership(rollout) {
  const [{ state, skip_cause: cause }] = rollout.clusters;
  const subject = rollout.is_reverted || rollout.phase === "reverting" ? "this cluster's revert" : "this cluster";
  const text = ` is ${rollout.is_reverted ? "reverted" : rollout.state}; ${subject} is ${state}${cause ? ` (${cause})` : ""}: ${rollout.description}`;
  return createElement("p", { class: "membership" }, createRolloutLink(rollout), text);
}

function createRolloutLink({ name }) {
  return createLink(`${ROLLOUTS_FRAGMENT}/${name}`, `Rollout ${name}`);
}

function createRolloutBadge({ state, is_reverted: isReverted }, isPartial) {
  if (isReverted) return createBadge("unknown", "reverted");
  if (state === "completed" && isPartial) return createBadge("degraded", "incomplete");
  return createBadge(BADGE_STATES[state] ?? "resizing", state);
}

// The parts that can need an operator come first, so that a narrow screen shows them.
function createSummary(rollout) {
  const { ready_by: readyBy, ready_at: readyAt } = rollout;
  const counts = Object.entries(rollout.cluster_counts).filter(([, count]) => count);
  const totalCount = counts.reduce((sum, [, count]) => sum + count, 0);
  const { done = 0, skipped = 0, ignored = 0 } = rollout.cluster_counts;
  const isPartial = skipped + ignored > 0;
  const awaitsRevert = ["scheduled", "changing", "holding"].includes(rollout.phase);
  const times = Object.entries({
    starts: rollout.phase === "scheduled" && rollout.start_at,
    "estimated end": rollout.estimated_finish_at,
    ready: readyAt,
    [rollout.state === rollout.phase ? "reverts" : "if resumed, reverts"]: awaitsRevert && rollout.revert_at,
  });
  const facts = [
    rollout.description,
    counts.map(([state, count]) => `${count} ${state}`).join(", "),
    rollout.reason,
    ...times.filter(([, time]) => time).map(([label, time]) => `${label} ${formatDateTime(time)} UTC`),
  ];
  const margin = readyAt && readyAt <= readyBy && !isPartial ? `on time, ${formatDuration(readyBy - readyAt)} before the ` : "";
  const problems = [rollout.deadline_problem, rollout.next_action && `Next action: ${rollout.next_action}`];
  return createElement(
    "div",
    { class: "rollout", "data-key": rollout.name },
    createRolloutBadge(rollout, isPartial),
    createElement("strong", {}, createRolloutLink(rollout)),
    readyBy && createElement("span", { class: "deadline" }, `${margin}deadline ${formatDateTime(readyBy)} UTC`),
    problems.map((problem) => problem && createElement("span", { class: "error" }, problem)),
    createElement("progress", { value: done, max: totalCount }),
    createElement("span", { class: "muted" }, facts.join(" · ")),
  );
}
