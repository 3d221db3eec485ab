/** Draws the zones and characters around the player. The map's opposite edges are joined. */

/** The reference game's, in map units. */
const VIEW_RADIUS = 30;
/** The map units across the shorter side of the canvas. */
const VISIBLE_EXTENT = 76;
const GRID_SPACING = 5;
const CHARACTER_RADIUS = 1;
const SELECTION_RADIUS = 2.5;
/** The time constant with which drawn positions follow those of `update` frames. */
const SMOOTHING_MS = 110;

/** The hues are those of the dashboard's map. */
function getServerColor(server, lightness, alpha = 1) {
  return `hsl(${(200 + server * 137.5) % 360} 52% ${lightness}% / ${alpha})`;
}

export class Scene {
  /** The characters of the last view, by id, with the positions `actual` and `drawn`. */
  characters = new Map();
  /** The sum of the player's steps that the last view does not account for. */
  predictedOffset = { x: 0, y: 0 };
  /** The dungeon that the player is in, with its `id` and `dimensions`. Its edges are walls. */
  space;

  constructor(canvas, minimap, world, playerId) {
    Object.assign(this, { canvas, minimap, world, playerId });
    this.context = canvas.getContext("2d");
  }

  getPlayer() {
    return this.characters.get(this.playerId);
  }

  predictPosition({ id, actual }) {
    if (id !== this.playerId) return actual;
    return { x: actual.x + this.predictedOffset.x, y: actual.y + this.predictedOffset.y };
  }

  /** Takes the `objects` of an `update` frame, which replace all earlier ones. */
  setView(objects) {
    const space = objects[0]?.components?.["worldcut::Space"]?.[0];
    if (space?.id !== this.space?.id) this.characters.clear();
    this.space = space;
    const build = ({ id, kind, x, y, components }) => {
      const [drawn, health] = [this.characters.get(id)?.drawn ?? { x, y }, components?.Health?.[0].health];
      return [id, { id, actual: { x, y }, drawn, isMonster: kind === "monster", health }];
    };
    this.characters = new Map(objects.map(build));
  }

  /** Returns the shortest vector between two points. */
  measureOffset(from, to) {
    if (this.space) return { x: to.x - from.x, y: to.y - from.y };
    const shorten = (offset, size) => offset - Math.round(offset / size) * size;
    const { size } = this.world;
    return { x: shorten(to.x - from.x, size.x), y: shorten(to.y - from.y, size.y) };
  }

  findZone({ x, y }) {
    const { zones, size, zone_size } = this.world;
    const snap = (value, limit) => Math.floor((((value % limit) + limit) % limit) / zone_size);
    const [column, row] = [snap(x, size.x), snap(y, size.y)];
    return zones.find(
      ({ origin }) => origin.x === column * zone_size && origin.y === row * zone_size,
    );
  }

  /** Returns the cell that contains `position`. A whole zone is one cell. */
  findCell(position) {
    const zone = this.findZone(position);
    const measureDistance = ({ min, max }) => {
      const center = { x: (min.x + max.x) / 2, y: (min.y + max.y) / 2 };
      const { x, y } = this.measureOffset(center, position);
      return Math.max(Math.abs(x) - (max.x - center.x), Math.abs(y) - (max.y - center.y));
    };
    return zone.cells.reduce((a, b) => (measureDistance(a) < measureDistance(b) ? a : b));
  }

  /** Returns the point of the map under a mouse event. */
  getEventPosition({ offsetX, offsetY }) {
    const { clientWidth, clientHeight } = this.canvas;
    const [center, scale] = [this.getPlayer().drawn, this.#getScale()];
    return {
      x: center.x + (offsetX - clientWidth / 2) / scale,
      y: center.y + (offsetY - clientHeight / 2) / scale,
    };
  }

  /** Returns the character that is drawn nearest to `position`, which may be the player. */
  findCharacterAt(position) {
    let [nearest, minDistance] = [undefined, SELECTION_RADIUS];
    for (const character of this.characters.values()) {
      const { x, y } = this.measureOffset(position, character.drawn);
      const distance = Math.hypot(x, y);
      if (distance < minDistance) [nearest, minDistance] = [character, distance];
    }
    return nearest;
  }

  draw(elapsedMs, targetId) {
    const player = this.getPlayer();
    if (!player) return;
    const fraction = 1 - Math.exp(-elapsedMs / SMOOTHING_MS);
    for (const character of this.characters.values()) {
      const { drawn } = character;
      const { x, y } = this.measureOffset(drawn, this.predictPosition(character));
      drawn.x += x * fraction;
      drawn.y += y * fraction;
    }
    // From here on, coordinates are map units relative to the player.
    const { canvas, context } = this;
    const scale = this.#getScale() * devicePixelRatio;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    context.setTransform(scale, 0, 0, scale, canvas.width / 2, canvas.height / 2);
    context.textAlign = "center";
    const reach = Math.max(canvas.width, canvas.height) / scale / 2;
    if (this.space) this.#drawDungeon(player.drawn);
    else this.#drawZones(player.drawn, reach);
    this.#drawViewLimit(reach);
    for (const character of this.characters.values()) {
      this.#drawCharacter(character, character.id === targetId);
    }
    this.minimap.hidden = Boolean(this.space);
    if (!this.space) this.#drawMinimap(player.actual);
  }

  /** Returns the CSS pixels per map unit. */
  #getScale() {
    return Math.min(this.canvas.clientWidth, this.canvas.clientHeight) / VISIBLE_EXTENT;
  }

  #drawDungeon(center) {
    const [{ context }, { size }] = [this, this.space.dimensions];
    const bounds = [-center.x - CHARACTER_RADIUS, -center.y - CHARACTER_RADIUS, size.x + 2 * CHARACTER_RADIUS, size.y + 2 * CHARACTER_RADIUS];
    Object.assign(context, { fillStyle: "#241a1c", strokeStyle: "#8a5a52", lineWidth: 0.6 });
    context.fillRect(...bounds);
    context.strokeRect(...bounds);
  }

  #drawZones(center, reach) {
    const side = this.world.zone_size;
    const getStart = (value) => Math.floor((value - reach) / side) * side;
    for (let x = getStart(center.x); x < center.x + reach; x += side) {
      for (let y = getStart(center.y); y < center.y + reach; y += side) {
        const { shard, origin, cells } = this.findZone({ x, y });
        const shift = { x: x - origin.x - center.x, y: y - origin.y - center.y };
        for (const cell of cells) this.#drawCell(shard, cell, shift);
      }
    }
  }

  #drawCell(shard, { min, max, server }, shift) {
    const { context } = this;
    const [left, top] = [min.x + shift.x, min.y + shift.y];
    const [width, height] = [max.x - min.x, max.y - min.y];
    context.fillStyle = getServerColor(server, 17);
    context.fillRect(left, top, width, height);
    context.fillStyle = getServerColor(server, 60, 0.09);
    for (let offset = GRID_SPACING; offset < Math.max(width, height); offset += GRID_SPACING) {
      if (offset < width) context.fillRect(left + offset, top, 0.1, height);
      if (offset < height) context.fillRect(left, top + offset, width, 0.1);
    }
    context.lineWidth = 0.3;
    context.strokeStyle = getServerColor(server, 55);
    context.strokeRect(left + 0.2, top + 0.2, width - 0.4, height - 0.4);

    // The label is in the part of the cell that is nearest to the player.
    const clamp = (value, start, side, margin) =>
      side < 2 * margin
        ? start + side / 2
        : Math.min(Math.max(value, start + margin), start + side - margin);
    const [x, y] = [clamp(0, left, width, 13), clamp(-12, top, height, 9)];
    context.fillStyle = getServerColor(server, 70, 0.45);
    this.#drawText(`server-${server}`, x, y, 2.6);
    this.#drawText(`zone ${shard}`, x, y + 2.4, 1.4);
  }

  /** Darkens everything beyond the radius of the player's view. */
  #drawViewLimit(reach) {
    const gradient = this.context.createRadialGradient(
      0,
      0,
      VIEW_RADIUS - 3,
      0,
      0,
      VIEW_RADIUS + 8,
    );
    gradient.addColorStop(0, "#0b0f1500");
    gradient.addColorStop(1, "#0b0f15a0");
    this.context.fillStyle = gradient;
    this.context.fillRect(-reach, -reach, 2 * reach, 2 * reach);
  }

  #drawCharacter({ id, actual, drawn, isMonster, health }, isTarget) {
    const { context } = this;
    const { x, y } = this.measureOffset(this.getPlayer().drawn, drawn);
    const isPlayer = id === this.playerId;
    const color = isPlayer ? "#fff3cf" : isMonster ? "#f0665a" : this.space ? "#9cc8f0" : getServerColor(this.findCell(actual).server, 72);
    context.fillStyle = context.shadowColor = color;
    context.shadowBlur = isPlayer ? 36 : 16;
    context.beginPath();
    context.arc(x, y, CHARACTER_RADIUS * (isPlayer ? 1.25 : 1), 0, 2 * Math.PI);
    context.fill();
    context.shadowBlur = 0;
    this.#drawText(isPlayer ? "you" : isMonster ? `health ${health}` : id, x, y + 3.4, 1.15);
    if (!isTarget) return;
    context.strokeStyle = "#fff";
    context.lineWidth = 0.16;
    context.beginPath();
    context.arc(x, y, CHARACTER_RADIUS * 1.8, 0, 2 * Math.PI);
    context.stroke();
  }

  /** Browsers enforce a minimum font size, so the text is set large and scaled down. */
  #drawText(text, x, y, height) {
    const { context } = this;
    context.save();
    context.transform(height / 20, 0, 0, height / 20, x, y);
    context.font = "600 20px system-ui, sans-serif";
    context.fillText(text, 0, 0);
    context.restore();
  }

  #drawMinimap(position) {
    const context = this.minimap.getContext("2d");
    const { zones, size } = this.world;
    context.reset();
    context.scale(this.minimap.width / size.x, this.minimap.height / size.y);
    for (const { min, max, server } of zones.flatMap((zone) => zone.cells)) {
      context.fillStyle = getServerColor(server, 34);
      context.fillRect(min.x + 2, min.y + 2, max.x - min.x - 4, max.y - min.y - 4);
    }
    context.fillStyle = "#fff3cf";
    context.arc(position.x, position.y, size.x / 40, 0, 2 * Math.PI);
    context.fill();
  }
}
