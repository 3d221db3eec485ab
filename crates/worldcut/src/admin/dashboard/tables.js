// Complete tables that a click on a header sorts.

import {
  createElement, formatBytes, formatCount, formatDateTime, formatMilliseconds, formatPercent, formatTime, getElement,
} from "./format.js";

const collator = new Intl.Collator("en", { numeric: true });
const compareValues = (a, b) => (typeof a === "number" ? a - b : collator.compare(a ?? "", b ?? ""));

class Table {
  #rows = [];
  #isAscending = false;

  /** Each column is [title, key, format]. The rows start in descending order of `sortKey`. */
  constructor(id, sortKey, columns) {
    Object.assign(this, { sortKey, columns, body: createElement("tbody") });
    this.headers = columns.map(([title, key]) =>
      createElement("th", {}, createElement("button", { onclick: () => this.#sortRows(key) }, title)));
    getElement(id).append(createElement("thead", {}, createElement("tr", {}, ...this.headers)), this.body);
  }

  #sortRows(key) {
    this.#isAscending = key === this.sortKey && !this.#isAscending;
    this.sortKey = key;
    this.setRows(this.#rows);
  }

  setRows(rows) {
    const { sortKey, columns } = this;
    const [sign, order] = this.#isAscending ? [1, "ascending"] : [-1, "descending"];
    this.#rows = rows.toSorted((a, b) => sign * compareValues(a[sortKey], b[sortKey]));
    columns.forEach(([, key], index) => this.headers[index].setAttribute("aria-sort", key === sortKey ? order : "none"));
    const formatRow = (row) => columns.map(([, key, format = String]) => (row[key] === null ? "–" : format(row[key])));
    const lines = rows.length > 0 ? this.#rows.map(formatRow) : [["none"]];
    alignRows(this.body, lines.map(([key]) => key));
    updateChildren(this.body, "tr", lines, (row, cells) => updateChildren(row, "td", cells, updateText));
  }
}

/** Removes and inserts rows for the `keys` of the first column, so that the other rows keep their texts. */
function alignRows(body, keys) {
  const getKey = (row) => row.cells[0].textContent;
  const [oldKeys, newKeys] = [new Set([...body.rows].map(getKey)), new Set(keys)];
  for (const row of [...body.rows]) if (!newKeys.has(getKey(row))) row.remove();
  keys.forEach((key, index) => oldKeys.has(key) || body.insertRow(Math.min(index, body.rows.length)));
}

/** Gives `parent` one child for each of `values`, and reuses those that it has. */
function updateChildren(parent, tag, values, updateChild) {
  const children = [...parent.children];
  for (const child of children.slice(values.length)) child.remove();
  values.forEach((value, index) => updateChild(children[index] ?? parent.appendChild(createElement(tag)), value));
}

/** Replacing an unchanged text would clear the user's selection. */
function updateText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

const servers = new Table("servers", "busy_fraction", [
  ["Server", "name"], ["Machine", "machine"], ["Busy", "busy_fraction", formatPercent], ["Shards", "shard_count"],
  ["Busiest shard", "busiest_shard"], ["Objects", "object_count", formatCount],
  ["Longest tick gap", "max_tick_gap_ms", formatMilliseconds],
]);
// A machine that stalls now and then delays few snapshots, so the order is by time and not by count.
const awaited = new Table("awaited", "mean_lateness_ms", [
  ["Machine", "machine"], ["Slowest node", "node"], ["Step", "step"], ["Mean delay", "mean_lateness_ms", formatMilliseconds],
  ["Longest delay", "max_lateness_ms", formatMilliseconds], ["Snapshots", "snapshot_count", formatCount],
]);
const recentSnapshots = new Table("snapshots", "id", [
  ["Id", "id"], ["Time", "unix_time_ms", formatTime], ["Duration", "duration_ms", formatMilliseconds],
  ["Size", "byte_count", formatBytes], ["In flight", "in_flight_count", formatCount], ["Audit", "audit"],
  ["Slowest server", "slowest_server"],
]);
const retainedSnapshots = new Table("retained", "id", [
  ["Id", "id"], ["Name", "name"], ["Time", "unix_time_ms", formatDateTime], ["Objects", "object_count", formatCount],
]);
const rollbacks = new Table("rollbacks", "generation", [
  ["Time", "unix_time_ms", formatDateTime], ["Generation", "generation"], ["Snapshot", "base"], ["Cause", "cause"],
]);

/** The last report of a server that does not answer is outdated. */
const UNKNOWN_LOAD = { busy_fraction: null, shard_count: null, busiest_shard: null, object_count: null, max_tick_gap_ms: null };

export function renderTables(view) {
  const serverNodes = view.status.nodes.filter((node) => node.role === "server");
  servers.setRows(serverNodes.map((node) => (node.responsive ? node : { ...node, ...UNKNOWN_LOAD })));
  const findSlowestNode = ({ machine, step }) => view.status.trace.slowest.find((it) => it.machine === machine && it.step === step)?.node;
  awaited.setRows(view.status.trace.awaited.map((row) => ({ ...row, node: findSlowestNode(row) ?? null })));
  // A snapshot that fails the audit never completes; it appears as the cause of a rollback.
  recentSnapshots.setRows(view.recent_snapshots.map((snapshot) => ({ ...snapshot, audit: "passed" })));
  retainedSnapshots.setRows(view.retained_snapshots);
  rollbacks.setRows(view.rollbacks);
}
