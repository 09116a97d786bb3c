// Every host with its disk space and retained copies, the fullest first.

import { createBadge, createElement, createSection, createTable, formatSize } from "./elements.js";
import { updateChildren } from "./update.js";

// No cluster name contains a slash.
export const HOSTS_FRAGMENT = "#/hosts";
const SIZE_FIELDS = {
  Free: "free_size",
  Capacity: "capacity",
  Data: "data_size",
  Logs: "log_size",
  Reserved: "reserved_size",
  Retained: "retained_size",
};

export function renderHosts(hosts) {
  // Rounding keeps the order stable between polls.
  const getRank = ({ disk }) => (disk ? (disk.free_size / disk.capacity).toFixed(2) - disk.is_low : -2);
  const rows = hosts
    .toSorted((a, b) => getRank(a) - getRank(b))
    .map((host) => [
      host.name,
      createHostBadge(host),
      host.zone,
      `${host.used_slots}/${host.slots}`,
      host.primaries.length,
      ...Object.values(SIZE_FIELDS).map((field) => formatSize(host.disk?.[field] ?? null)),
      host.retained_copies.join(", "),
    ]);
  const titles = ["Host", "State", "Zone", "Slots", "Primaries", ...Object.keys(SIZE_FIELDS), "Retained copies"];
  updateChildren(document.getElementById("detail"), [
    createElement("h2", {}, "Hosts"),
    createSection("Disk space, fullest first", createTable("hosts", titles, rows)),
  ]);
}

function createHostBadge(host) {
  if (host.is_connecting) return createBadge("paused", "connecting");
  if (!host.is_reachable) return createBadge("outage", "unreachable");
  if (host.disk?.is_low) return createBadge("degraded", "low disk space");
  if (host.is_draining) return createBadge("paused", host.instances.length ? "draining" : "drained");
  if (host.is_cordoned) return createBadge("paused", "cordoned");
  return createBadge("ready");
}
