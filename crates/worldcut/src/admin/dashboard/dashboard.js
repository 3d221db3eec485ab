// Polls /api/overview and redraws the page. Rates are differences between consecutive answers.

const POLL_PERIOD_MS = 1000;
const HISTORY_LENGTH = 120;
const TICKS_PER_SECOND = 20;
const TABLE_ROW_COUNT = 6;
/** With more cells than this, a row of nodes is drawn small. */
const MAX_LARGE_CELL_COUNT = 100;

const getElement = (id) => document.getElementById(id);
const sum = (values) => values.reduce((total, value) => total + value, 0);
const formatCount = (value) => Math.round(value).toLocaleString("en");
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 5 });
const formatCompact = (value) => (value < 1e6 ? formatCount(value) : compactFormat.format(value));
const formatMilliseconds = (value) => (value < 1000 ? `${Math.round(value)} ms` : `${(value / 1000).toFixed(1)} s`);
const formatBytes = (value) => (value < 1e6 ? `${(value / 1e3).toFixed(1)} kB` : `${(value / 1e6).toFixed(1)} MB`);
const formatPercent = (fraction) => `${(fraction * 100).toFixed(1)}%`;
const formatTime = (unixTimeMs) => new Date(unixTimeMs).toLocaleTimeString("en-GB");

/** The figures at the top: label, format, value, and the last values for the line chart. */
const FIGURES = [
  ["Since last snapshot", formatMilliseconds, (view) => view.status.milliseconds_since_snapshot],
  ["Snapshot duration", formatMilliseconds, (view) => view.recent_snapshots.at(-1)?.duration_ms],
  ["Tick gap p99", formatMilliseconds, (view) => view.tickGapP99],
  ["Players connected", formatCount, (view) => sum(view.status.nodes.map((node) => node.connection_count ?? 0))],
  ["Messages per second", formatCompact, (view) => view.messageRate],
  ["Migrations per minute", formatCount, (view) => view.migrationsPerMinute],
  ["Objects", formatCompact, (view) => view.recent_snapshots.at(-1)?.object_count],
  ["Gold supply", formatCompact, (view) => view.recent_snapshots.at(-1)?.gold_supply],
].map(([label, format, getValue]) => ({ label, format, getValue, history: [] }));

/** The side of a zone, in map units. */
const ZONE_SIZE = 100;

/** What the map can show besides ownership: each zone's value, and its format. */
const MAP_SCALES = {
  load: [(zone) => zone.busy_fraction, (value) => `${formatPercent(value)} of a tick thread`],
  objects: [(zone) => zone.object_count, (value) => `${formatCount(value)} objects`],
  migrations: [(zone, view) => view.migrationRates.get(zone.server) ?? 0, (value) => `${formatCount(value * 60)} per minute`],
};

let currentView = null;
/** Returns the shard index at a point of the map, as last drawn. */
let findShardAt = () => -1;

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function sendRequest(path, method = "GET") {
  const headers = { Authorization: `Bearer ${sessionStorage.token ?? ""}` };
  return fetch(path, { method, headers, signal: AbortSignal.timeout(10_000) });
}

/** Adds rates to an overview. A server's own ticks are its clock, so late reports cause no spikes. */
function addRates(overview, previous) {
  const previousServers = new Map(previous?.servers.map((server) => [server.index, server]));
  const servers = overview.servers.map((server) => {
    const before = previousServers.get(server.index);
    if (before?.tick_count === server.tick_count) return before;
    const seconds = (server.tick_count - before?.tick_count) / TICKS_PER_SECOND;
    const getRate = (key) => (seconds > 0 ? Math.max(0, server[key] - before[key]) / seconds : 0);
    return { ...server, messageRate: getRate("cross_server_message_count"), migrationRate: getRate("migration_count") };
  });
  return {
    ...overview,
    servers,
    messageRate: previous && sum(servers.map((server) => server.messageRate)),
    migrationsPerMinute: previous && sum(servers.map((server) => server.migrationRate)) * 60,
    migrationRates: new Map(servers.map((server) => [server.index, server.migrationRate])),
    tickGapP99: previous && (findTickGapP99(overview.tick_gap_counts, previous.tick_gap_counts) ?? previous.tickGapP99),
  };
}

function findTickGapP99(counts, previousCounts) {
  const gaps = Object.entries(counts).map(([gap, count]) => [Number(gap), count - (previousCounts[gap] ?? 0)]);
  const newGaps = gaps.filter(([, count]) => count > 0);
  let remaining = sum(newGaps.map(([, count]) => count)) * 0.99;
  return newGaps.find(([, count]) => (remaining -= count) <= 0)?.[0];
}

function renderHeader(state, summary, problems) {
  Object.assign(getElement("state"), { textContent: state, className: state });
  getElement("summary").textContent = summary;
  getElement("problems").replaceChildren(...problems.map((problem) => createElement("li", {}, problem)));
}

function createLineChart(values) {
  const createSvgElement = (tag) => document.createElementNS("http://www.w3.org/2000/svg", tag);
  const [chart, line] = [createSvgElement("svg"), createSvgElement("polyline")];
  const maximum = Math.max(...values) || 1;
  chart.setAttribute("viewBox", `0 0 ${Math.max(values.length - 1, 1)} 1.1`);
  chart.setAttribute("preserveAspectRatio", "none");
  line.setAttribute("points", values.map((value, index) => `${index},${1.1 - value / maximum}`).join(" "));
  chart.append(line);
  return chart;
}

function renderFigures(view) {
  const figures = FIGURES.map(({ label, format, getValue, history }) => {
    const value = getValue(view) ?? null;
    if (value !== null) history.push(value);
    history.splice(0, history.length - HISTORY_LENGTH);
    return createElement("div", { className: "figure" },
      createElement("span", { className: "label" }, label),
      createElement("strong", {}, value === null ? "–" : format(value)),
      createLineChart(history));
  });
  getElement("figures").replaceChildren(...figures);
}

function renderMap(view) {
  const canvas = getElement("map");
  const [width, height] = [canvas.clientWidth, canvas.clientHeight];
  Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);

  const findMaximum = (getValue) => view.zones.reduce((maximum, zone) => Math.max(maximum, getValue(zone, view)), 0);
  const cellWidth = width / (findMaximum((zone) => zone.column) + 1);
  const cellHeight = height / (findMaximum((zone) => zone.row) + 1);
  const cellSize = Math.min(cellWidth, cellHeight);
  const gap = cellSize > 12 ? 1 : 0;
  const [getValue, formatValue] = MAP_SCALES[getElement("map-mode").value] ?? [];
  const maximum = getValue ? findMaximum(getValue) : 0;
  // Consecutive servers are a golden angle apart, so neighbors differ however many there are.
  const getColor = (zone) => getValue
    ? `hsl(208 75% ${14 + 56 * (getValue(zone, view) / (maximum || 1))}%)`
    : `hsl(${(200 + zone.server * 137.5) % 360} 38% 42%)`;

  Object.assign(context, { textAlign: "center", textBaseline: "middle", font: "11px system-ui", strokeStyle: "white", lineWidth: 2 });
  for (const zone of view.zones) {
    const [x, y] = [Math.round(zone.column * cellWidth), Math.round(zone.row * cellHeight)];
    const box = [x, y, Math.round((zone.column + 1) * cellWidth) - x - gap, Math.round((zone.row + 1) * cellHeight) - y - gap];
    context.fillStyle = getColor(zone);
    context.fillRect(...box);
    if (zone.target !== null) context.strokeRect(x + 1, y + 1, box[2] - 2, box[3] - 2);
    if (cellSize < 24) continue;
    context.fillStyle = "#ffffffcc";
    context.fillText(zone.target === null ? zone.server : `${zone.server}→${zone.target}`, x + box[2] / 2, y + box[3] / 2);
  }
  for (const cell of view.status.split_zones.flatMap((split) => split.cells)) {
    const [left, right] = cell.x.map((x) => (x / ZONE_SIZE) * cellWidth);
    const [top, bottom] = cell.y.map((y) => (y / ZONE_SIZE) * cellHeight);
    // A cell has the color of the shard that holds it.
    Object.assign(context, { fillStyle: getColor(view.zones[cell.shard]), strokeStyle: "black", lineWidth: 1 });
    context.fillRect(left, top, right - left, bottom - top);
    context.strokeRect(left, top, right - left, bottom - top);
    if (Math.min(right - left, bottom - top) < 16) continue;
    context.fillStyle = "#ffffffcc";
    context.fillText(view.zones[cell.shard].server, (left + right) / 2, (top + bottom) / 2);
  }
  findShardAt = (x, y) => view.zones.findIndex(
    (zone) => zone.column === Math.floor(x / cellWidth) && zone.row === Math.floor(y / cellHeight));
  const scale = getValue ? `Darkest is 0; brightest is ${formatValue(maximum)}.` : "One color for each server.";
  getElement("map-legend").textContent = `${scale} An outlined zone is moving to another server. Point at a zone for details.`;
}

function describeZone(shard) {
  const zone = currentView.zones[shard];
  if (!zone) return "";
  const cells = currentView.status.split_zones.find((split) => split.zone === shard)?.cells;
  const split = cells ? `; split among shards ${cells.map((cell) => cell.shard).join(", ")}` : "";
  return `shard ${shard} on server-${zone.server}: ${formatCount(zone.object_count)} objects, ${formatPercent(zone.busy_fraction)} busy${split}`;
}

/** Returns a label and a row of cells, each given as [className, title]. */
function createCellRow(name, cells) {
  const healthyCount = cells.filter(([className]) => !["bad", "warning"].includes(className)).length;
  return [
    createElement("span", { className: "label" }, `${name} ${healthyCount}/${cells.length}`),
    createElement("div", { className: cells.length > MAX_LARGE_CELL_COUNT ? "cells dense" : "cells" },
      ...cells.map(([className, title]) => createElement("i", { className, title }))),
  ];
}

function renderNodes(view) {
  const describeNode = (node) => {
    const name = `${node.name} on ${node.machine}`;
    if (!node.up) return ["bad", `${name}: down`];
    if (node.disk_error) return ["warning", `${name}: ${node.disk_error}`];
    return node.leader ? ["leader", `${name}: leader`] : ["", name];
  };
  const describeGroup = ({ intact_count, store_count, quorum }) => [
    intact_count < quorum ? "bad" : intact_count < store_count ? "warning" : "",
    `${intact_count} of ${store_count} replicas intact`,
  ];
  const rows = ["manager", "gateway", "server", "store"].flatMap((role) =>
    createCellRow(`${role}s`, view.status.nodes.filter((node) => node.role === role).map(describeNode)));
  getElement("nodes").replaceChildren(...rows, ...createCellRow("replica groups", view.replica_groups.map(describeGroup)));
}

function renderTable(id, header, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const body = rows.length > 0 ? rows.slice(0, TABLE_ROW_COUNT) : [["none"]];
  getElement(id).replaceChildren(createRow("th", header), ...body.map((cells) => createRow("td", cells)));
}

const listRunningServers = (view) => view.status.nodes.filter((node) => node.role === "server" && node.up);

function renderTables(view) {
  renderTable("servers", ["Server", "Busy", "Shards", "Objects", "Longest tick gap"],
    listRunningServers(view).sort((a, b) => b.busy_fraction - a.busy_fraction).map((server) => [
      server.name, formatPercent(server.busy_fraction), server.shard_count,
      formatCount(server.object_count), formatMilliseconds(server.max_tick_gap_ms),
    ]));
  // A snapshot that fails the audit never completes; it appears as the cause of a rollback.
  renderTable("snapshots", ["Id", "Time", "Duration", "Size", "In flight", "Audit", "Slowest server"],
    view.recent_snapshots.toReversed().map((snapshot) => [
      snapshot.id, formatTime(snapshot.unix_time_ms), formatMilliseconds(snapshot.duration_ms),
      formatBytes(snapshot.byte_count), formatCount(snapshot.in_flight_count), "passed", snapshot.slowest_server ?? "–",
    ]));
  renderTable("rollbacks", ["Time", "Generation", "Snapshot", "Cause"],
    view.rollbacks.toReversed().map((rollback) => [
      formatTime(rollback.unix_time_ms), rollback.generation, rollback.base, rollback.cause,
    ]));
}

function renderView(view) {
  const { state, reason, warnings, generation, newest_complete_snapshot } = view.status;
  const summary = `generation ${generation} · snapshot ${newest_complete_snapshot} · ${formatCount(view.completed_snapshot_count)} completed`;
  renderHeader(state, generation > 0 ? summary : "", reason ? [reason, ...warnings] : warnings);
  getElement("kill").hidden = !view.is_demo;
  for (const render of [renderFigures, renderMap, renderNodes, renderTables]) render(view);
}

async function refreshPage() {
  const response = await sendRequest("api/overview");
  const needsLogin = response.status === 401;
  getElement("login").hidden = !needsLogin;
  document.querySelector("main").hidden = needsLogin;
  if (needsLogin) return renderHeader("signed out", "", sessionStorage.token ? ["The admin token is not valid."] : []);
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  currentView = addRates(body, currentView);
  renderView(currentView);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = event.target.token.value.trim();
});
getElement("kill").addEventListener("click", () => {
  const servers = listRunningServers(currentView).filter((server) => server.shard_count > 0);
  const server = servers[Math.floor(Math.random() * servers.length)];
  if (server) sendRequest(`api/servers/${server.name}/kill`, "POST");
});
getElement("map-mode").addEventListener("change", () => renderMap(currentView));
getElement("map").addEventListener("mousemove", (event) => {
  event.target.title = describeZone(findShardAt(event.offsetX, event.offsetY));
});

// A link can carry the token in its fragment, which is never sent to a server.
const linkToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (linkToken) {
  sessionStorage.token = linkToken;
  history.replaceState(null, "", location.pathname);
}
for (;;) {
  await refreshPage().catch((error) =>
    renderHeader("unreachable", "", [`This manager does not answer (${error.message}). The figures below are stale.`]));
  await new Promise((resolve) => setTimeout(resolve, POLL_PERIOD_MS));
}
