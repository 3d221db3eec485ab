/** Builds `update` frames from binary keyframes and differences; see `docs/protocol.md`. */

const [KEYFRAME, FRAGMENT, LAST_FRAGMENT] = [0, 2, 3];
/** Added to the type of a frame that has the number of the last input. */
const INPUT_FLAG = 4;
const FLAG_BITS = 3;
const [FLAG_ENTERED, FLAG_MOVED, FLAG_EDITED] = [1, 2, 4];
const [EDIT_REMOVE, EDIT_REPLACE] = [0, 1];

const textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });
const floatBuffer = new DataView(new ArrayBuffer(4));

interface Row {
  name: string;
  key: string;
  json: string;
}

class Reader {
  #offset = 0;

  constructor(readonly data: DataView) {}

  get isAtEnd(): boolean {
    return this.#offset >= this.data.byteLength;
  }

  /** Reads a varint below 2^53. */
  readNumber(): number {
    const byte = this.data.getUint8(this.#offset++);
    return byte < 128 ? byte : byte - 128 + 128 * this.readNumber();
  }

  readBigInt(): bigint {
    const byte = BigInt(this.data.getUint8(this.#offset++));
    return byte < 128n ? byte : byte - 128n + 128n * this.readBigInt();
  }

  readFloat(): number {
    return this.data.getFloat32((this.#offset += 4) - 4, true);
  }

  readText(): string {
    const length = this.readNumber();
    const start = (this.#offset += length) - length;
    return textDecoder.decode(new Uint8Array(this.data.buffer, start, length));
  }
}

class Coordinate {
  exact = 0;
  /** The shortest decimal that identifies `exact` among 32-bit floats, as in a JSON frame. */
  decimal = 0;

  applyMove(reader: Reader): void {
    const zigzag = reader.readNumber();
    floatBuffer.setFloat32(0, this.exact);
    floatBuffer.setInt32(0, floatBuffer.getInt32(0) + ((zigzag >>> 1) ^ -(zigzag & 1)));
    this.exact = floatBuffer.getFloat32(0);
    for (let digitCount = 6; digitCount <= 9; digitCount++) {
      this.decimal = Number(this.exact.toPrecision(digitCount));
      if (Math.fround(this.decimal) === this.exact) return;
    }
  }
}

class VisibleObject {
  readonly x = new Coordinate();
  readonly y = new Coordinate();
  readonly #rows: Row[] = [];

  constructor(
    readonly id: bigint,
    readonly kind: string,
  ) {}

  /** Keeps the rows from the edited one on in a stack, so that edits in order take linear time. */
  applyEdits(reader: Reader): void {
    const [rows, rest] = [this.#rows, [] as Row[]];
    for (let count = reader.readNumber(); count > 0; count--) {
      const [operation, index] = [reader.readNumber(), reader.readNumber()];
      while (rows.length > index) rest.push(rows.pop()!);
      while (rows.length < index && rest.length > 0) rows.push(rest.pop()!);
      if (operation === EDIT_REMOVE) {
        rest.pop();
      } else if (operation === EDIT_REPLACE) {
        rest[rest.length - 1]!.json = reader.readText();
      } else {
        const [name, key] = [reader.readText(), String(reader.readBigInt())];
        rest.push({ name, key, json: reader.readText() });
      }
    }
    while (rest.length > 0) rows.push(rest.pop()!);
  }

  /** Returns a fresh copy, which the application may change. */
  buildEntry(): Record<string, unknown> {
    const entry = {
      id: String(this.id),
      kind: this.kind,
      x: this.x.decimal,
      y: this.y.decimal,
    };
    if (this.#rows.length === 0) return entry;
    // A plain object would already have a value for a name such as `constructor`.
    const components = new Map<string, Record<string, unknown>>();
    for (const { name, key, json } of this.#rows) {
      if (!components.has(name)) components.set(name, {});
      components.get(name)![key] = JSON.parse(json);
    }
    return { ...entry, components: Object.fromEntries(components) };
  }
}

/** What one player sees. */
export class View {
  #generation = 0;
  #ownHandle = 0;
  #mapSize = { x: 0, y: 0 };
  readonly #objects = new Map<number, VisibleObject>();
  /** The parts so far of a large frame. */
  fragments: Uint8Array[] = [];

  hasPartialKeyframe(): boolean {
    return [KEYFRAME, INPUT_FLAG].includes(this.fragments[0]?.[0] ?? -1);
  }

  /** Returns an `update` if `message` is or completes a frame. */
  addMessage(message: ArrayBuffer): { type: "update" | "fragment" } {
    const messageType = new DataView(message).getUint8(0);
    if (messageType % INPUT_FLAG < FRAGMENT) return this.#convertToUpdate(message);
    this.fragments.push(new Uint8Array(message, 1));
    if (messageType !== LAST_FRAGMENT) return { type: "fragment" };
    const frame = new Uint8Array(this.fragments.reduce((sum, part) => sum + part.length, 0));
    let offset = 0;
    for (const part of this.fragments.splice(0)) {
      frame.set(part, offset);
      offset += part.length;
    }
    return this.#convertToUpdate(frame.buffer);
  }

  /** Applies `frame`, and returns the whole view. */
  #convertToUpdate(frame: ArrayBuffer): {
    type: "update";
    [field: string]: unknown;
  } {
    const reader = new Reader(new DataView(frame));
    const [frameType, tick] = [reader.readNumber(), reader.readNumber()];
    if (frameType % INPUT_FLAG === KEYFRAME) {
      [this.#generation, this.#ownHandle] = [reader.readNumber(), reader.readNumber()];
      this.#mapSize = { x: reader.readFloat(), y: reader.readFloat() };
      this.#objects.clear();
    }
    const input = frameType >= INPUT_FLAG ? { input: reader.readNumber() } : {};
    let handle = 0;
    while (!reader.isAtEnd) {
      const prefix = reader.readNumber();
      handle += prefix >>> FLAG_BITS;
      this.#applyRecord(handle, prefix % (1 << FLAG_BITS), reader);
    }
    return {
      type: "update",
      generation: this.#generation,
      tick,
      ...input,
      objects: this.#listObjects(),
    };
  }

  #applyRecord(handle: number, flags: number, reader: Reader): void {
    if (flags & FLAG_ENTERED) {
      this.#objects.set(handle, new VisibleObject(reader.readBigInt(), reader.readText()));
    }
    const object = this.#objects.get(handle)!;
    if (flags & FLAG_MOVED) [object.x, object.y].forEach((axis) => axis.applyMove(reader));
    if (flags & FLAG_EDITED) object.applyEdits(reader);
    if (flags === 0) this.#objects.delete(handle);
  }

  /** Lists the player, and then the other objects by distance and id. */
  #listObjects(): Record<string, unknown>[] {
    const own = this.#objects.get(this.#ownHandle)!;
    const measureSquaredOffset = (object: VisibleObject, axis: "x" | "y") => {
      const offset = Math.abs(object[axis].exact - own[axis].exact);
      return Math.min(offset, this.#mapSize[axis] - offset) ** 2;
    };
    const ranked = [...this.#objects.values()].map((object) => {
      const distance = measureSquaredOffset(object, "x") + measureSquaredOffset(object, "y");
      return { object, rank: object === own ? -1 : distance };
    });
    ranked.sort((a, b) => a.rank - b.rank || Number(a.object.id - b.object.id));
    return ranked.map(({ object }) => object.buildEntry());
  }
}
