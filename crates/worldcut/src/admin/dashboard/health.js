// The state in the header, and the cells of nodes and replica groups.

import { createElement, formatMilliseconds, getElement } from "./format.js";

/** With more cells than this, a row of nodes is drawn small. */
const MAX_LARGE_CELL_COUNT = 100;
/** A snapshot that is overdue by this much counts as stalled. */
const STALL_DELAY_MS = 1500;

/** Returns the state's name, its severity and its cause, for an answer of the leader. */
export function classifyState(view) {
  const { state, reason, nodes, milliseconds_since_snapshot: ageMs } = view.status;
  if (state !== "running") return [state, state === "blocked" ? "bad" : "warning", reason];
  if (view.status.stall_cause) return ["not saving", "bad", reason];
  // The time in which the world was idle is no delay.
  const unsavedMs = Math.min(ageMs, view.time - (view.lastIdleTime ?? -Infinity));
  const lacksQuorum = view.replica_groups.some((group) => group.intact_count < group.quorum);
  if (unsavedMs > view.snapshot_interval_ms + STALL_DELAY_MS || (lacksQuorum && ageMs > STALL_DELAY_MS)) {
    return ["not saving", "bad", `No snapshot has completed for ${formatMilliseconds(ageMs)}, so no new action is durable.`];
  }
  if (!nodes.some((node) => node.role === "gateway" && node.responsive)) {
    return ["no gateway", "bad", "No gateway answers, so no player can connect."];
  }
  return [view.is_idle ? "idle, all saved" : "running", "good"];
}

/** Returns a label and a row of cells, each given as [className, title]. */
function createCellRow(name, cells) {
  const countCells = (...classNames) => cells.filter(([className]) => classNames.includes(className)).length;
  const count = cells.length === 0 || countCells("unknown") > 0 ? "unknown" : `${countCells("good", "leader")}/${cells.length}`;
  return [
    createElement("span", { className: "label" }, `${name} ${count}`),
    createElement("div", { className: cells.length > MAX_LARGE_CELL_COUNT ? "cells dense" : "cells" },
      ...cells.map(([className, title]) => createElement("i", { className, title }))),
  ];
}

export function renderNodes(view) {
  const describeNode = (node) => {
    const name = `${node.name} on ${node.machine}`;
    if (node.responsive === null) return ["unknown", `${name}: unknown without a leader`];
    if (!node.responsive) return ["bad", `${name}: ${node.up ? "not answering" : "down"}`];
    if (node.disk_error) return ["warning", `${name}: ${node.disk_error}`];
    return node.leader ? ["leader", `${name}: leader`] : ["good", name];
  };
  const describeGroup = ({ intact_count, store_count, quorum, lacks_transfers }) => [
    intact_count < quorum ? "bad" : intact_count < store_count || lacks_transfers ? "warning" : "good",
    `${intact_count} of ${store_count} replicas intact${lacks_transfers ? ", copying the transfer log" : ""}`,
  ];
  const rows = ["manager", "gateway", "server", "store"].flatMap((role) =>
    createCellRow(`${role}s`, view.status.nodes.filter((node) => node.role === role).map(describeNode)));
  getElement("zone-loss").textContent = view.status.zone_loss?.summary ?? "";
  getElement("nodes").replaceChildren(...rows, ...createCellRow("replica groups", view.replica_groups.map(describeGroup)));
}
