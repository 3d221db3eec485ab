// The map of zones, and of the cells of split zones.

import { formatCount, formatPercent, getElement } from "./format.js";

/** The side of a zone, in map units. */
const ZONE_SIZE = 100;

/** What the map can show besides ownership: each zone's value, and its format. */
const MAP_SCALES = {
  load: [(zone) => zone.busy_fraction, (value) => `${formatPercent(value)} of a tick thread`],
  objects: [(zone) => zone.object_count, (value) => `${formatCount(value)} objects`],
  migrations: [(zone, view) => view.migrationRates.get(zone.server) ?? 0, (value) => `${formatCount(value * 60)} per minute`],
};

/** The areas as last drawn, each with its box in CSS pixels. */
let drawnAreas = [];
/** The point of the last pointer event, as fractions of the map's size. */
let selectedPoint;

/** Returns each whole zone and each cell, with the values of the shard that holds it. */
function listAreas(view) {
  const splits = new Map(view.status.split_zones.map((split) => [split.zone, split.cells]));
  const getRange = (index) => [index * ZONE_SIZE, (index + 1) * ZONE_SIZE];
  return view.zones.flatMap(({ column, row }, zone) => {
    const cells = splits.get(zone) ?? [{ shard: zone, x: getRange(column), y: getRange(row) }];
    return cells.map(({ shard, x, y }) => ({ ...view.zones[shard], shard, zone, isCell: splits.has(zone), x, y }));
  });
}

export function renderMap(view) {
  const canvas = getElement("map");
  const [width, height] = [canvas.clientWidth, canvas.clientHeight];
  Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);

  const areas = listAreas(view);
  const findMaximum = (getValue) => areas.reduce((maximum, area) => Math.max(maximum, getValue(area, view)), 0);
  const [mapWidth, mapHeight] = [findMaximum((area) => area.x[1]), findMaximum((area) => area.y[1])];
  const [getValue, formatValue] = MAP_SCALES[getElement("map-mode").value] ?? [];
  const maximum = getValue ? findMaximum(getValue) : 0;
  // Consecutive servers are a golden angle apart, so neighbors differ however many there are.
  const getColor = (zone) => getValue
    ? `hsl(208 75% ${14 + 56 * (getValue(zone, view) / (maximum || 1))}%)`
    : `hsl(${(200 + zone.server * 137.5) % 360} 38% 42%)`;

  drawnAreas = areas.map((area) => {
    const [left, right] = area.x.map((x) => Math.round((x / mapWidth) * width));
    const [top, bottom] = area.y.map((y) => Math.round((y / mapHeight) * height));
    return { ...area, left, right, top, bottom };
  });
  Object.assign(context, { textAlign: "center", textBaseline: "middle", font: "11px system-ui", strokeStyle: "white", lineWidth: 2 });
  for (const area of drawnAreas) drawArea(context, area, getColor(area));
  const scale = getValue ? `Darkest is 0; brightest is ${formatValue(maximum)}.` : "One color for each server.";
  getElement("map-legend").textContent = `The numbers are shards. ${scale} An outlined shard is moving to another server.`;
  renderAreaDetails();
}

function drawArea(context, { left, right, top, bottom, shard, server, target }, color) {
  const gap = Math.min(right - left, bottom - top) > 12 ? 1 : 0;
  const [width, height] = [right - left - gap, bottom - top - gap];
  context.fillStyle = color;
  context.fillRect(left, top, width, height);
  if (target !== null) context.strokeRect(left + 1, top + 1, width - 2, height - 2);
  if (height < 12 || width < context.measureText(shard).width) return;
  const hasSecondLine = height >= 30 && width >= 60;
  context.fillStyle = "#ffffffee";
  context.fillText(shard, left + width / 2, top + height / 2 - (hasSecondLine ? 7 : 0));
  context.fillStyle = "#ffffff99";
  if (hasSecondLine) context.fillText(`server-${server}`, left + width / 2, top + height / 2 + 7);
}

/** Describes the area under a pointer event, from now on. */
export function showAreaDetails({ offsetX, offsetY, target }) {
  selectedPoint = [offsetX / target.clientWidth, offsetY / target.clientHeight];
  renderAreaDetails();
}

function renderAreaDetails() {
  if (!selectedPoint) return;
  const { clientWidth, clientHeight } = getElement("map");
  const clamp = (fraction, size) => Math.max(0, Math.min(fraction * size, size - 1));
  const [x, y] = [clamp(selectedPoint[0], clientWidth), clamp(selectedPoint[1], clientHeight)];
  const area = drawnAreas.find(({ left, right, top, bottom }) => left <= x && x < right && top <= y && y < bottom);
  if (!area) return;
  const { isCell, zone, shard, server, target, object_count, busy_fraction } = area;
  getElement("map-details").textContent =
    `${isCell ? `A cell of zone ${zone}, in shard` : "Shard"} ${shard} on server-${server}` +
    `${target === null ? "" : `, moving to server-${target}`}: ${formatCount(object_count)} objects, ${formatPercent(busy_fraction)} busy`;
}
