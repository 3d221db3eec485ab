// The figures at the top. Rates are differences between consecutive answers.

import { createElement, formatCompact, formatCount, formatMilliseconds, getElement, sum } from "./format.js";

const HISTORY_LENGTH = 120;
const TICKS_PER_SECOND = 20;

/** Each figure's label, format, value, and the last values for the line chart. */
const FIGURES = [
  ["Since last snapshot", formatMilliseconds, (view) => (view.is_idle ? null : view.status.milliseconds_since_snapshot)],
  ["To durable p99, at most", formatMilliseconds, (view) => view.durableLatencyP99],
  ["Snapshot duration", formatMilliseconds, (view) => view.recent_snapshots.at(-1)?.duration_ms],
  ["Tick gap p99", formatMilliseconds, (view) => view.tickGapP99],
  ["Players connected", formatCount, (view) => sum(view.status.nodes.map((node) => (node.responsive && node.connection_count) || 0))],
  ["Messages per second", formatCompact, (view) => view.messageRate],
  ["Migrations per minute", formatCount, (view) => view.migrationsPerMinute],
  ["Objects", formatCompact, (view) => view.recent_snapshots.at(-1)?.object_count],
  ["Gold supply", formatCompact, (view) => view.recent_snapshots.at(-1)?.gold_supply],
].map(([label, format, getValue]) => ({ label, format, getValue, history: [] }));

/** Adds rates to an overview. A server's own ticks are its clock, so late reports cause no spikes. */
export function addRates(overview, previous) {
  const previousServers = new Map(previous?.servers.map((server) => [server.index, server]));
  const servers = overview.servers.map((server) => {
    const before = previousServers.get(server.index);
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
    tickGapP99: previous && findP99(overview.tick_gap_counts, previous.tick_gap_counts),
    durableLatencyP99: previous && findP99(overview.durable_latency_counts, previous.durable_latency_counts),
  };
}

/** Returns the bucket that has the p99 of the samples that `counts` has beyond `previousCounts`. */
function findP99(counts, previousCounts) {
  const buckets = Object.entries(counts).map(([bound, count]) => [Number(bound), count - (previousCounts[bound] ?? 0)]);
  const grownBuckets = buckets.filter(([, count]) => count > 0);
  let remaining = sum(grownBuckets.map(([, count]) => count)) * 0.99;
  return grownBuckets.find(([, count]) => (remaining -= count) <= 0)?.[0];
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

export function renderFigures(view) {
  const figures = FIGURES.map(({ label, format, getValue, history }) => {
    const value = getValue(view) ?? null;
    if (value !== null) history.push(value);
    history.splice(0, history.length - HISTORY_LENGTH);
    return createElement("div", { className: "figure" },
      createElement("span", { className: "label" }, label),
      createElement("strong", {}, value === null ? "–" : format(value)),
      createElement("span", { className: "age" }),
      createLineChart(history));
  });
  getElement("figures").replaceChildren(...figures);
}
