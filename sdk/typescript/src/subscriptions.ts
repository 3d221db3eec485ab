/** Subscriptions to an actor's own assets, to a range of any object's rows, and to topics. */

export interface SubscriptionOptions<T = unknown> {
  /** `balances`, `items`, or a name that the game has registered. */
  name: string;
  /** The object's id. Default: the client's own actor. */
  object?: string;
  /** The lowest and the highest key of the rows. Default: all keys. */
  firstKey?: string | number | bigint;
  lastKey?: string | number | bigint;
  /** Its first call has all the rows, and comes even if there are none. */
  onChanges: (changes: Changes<T>) => void;
}

/** What has happened in a subscription. All of it is provisional. */
export interface Changes<T = unknown> {
  /** The rows that are new or have another value, by key. */
  rows: Record<string, T>;
  /** The keys of the rows that are gone. */
  removed: string[];
  /** A topic's new messages, oldest first. */
  messages: T[];
  /** Messages may be missing before the first of `messages`, or before the next one. */
  has_gap: boolean;
  /** Why the subscription has ended. No changes follow. */
  error?: { code: string; message: string };
}

/** It continues through reconnects and rollbacks, until it is closed. */
export interface Subscription<T = unknown> {
  /** All rows, as of the last changes. */
  readonly rows: ReadonlyMap<string, T>;
  close(): void;
}

export interface ChangesFrame extends Partial<Omit<Changes, "has_gap">> {
  id: number;
  keyframe?: boolean;
  stream?: string;
  seq?: number;
}

class Entry {
  readonly rows = new Map<string, unknown>();
  /** The gateway has had the `subscribe` frame since the last `sync`. */
  isSent = false;
  /** Where a topic continues. It is present from the first frame on. */
  cursor: { stream: string | undefined; next_seq: number | undefined } | undefined;

  constructor(readonly options: SubscriptionOptions) {}

  /** Returns `undefined` if the frame has changed nothing, as most do after a reconnect. */
  applyFrame(frame: ChangesFrame): Changes | undefined {
    const { keyframe, stream, seq, messages = [], rows = {} } = frame;
    const previous = this.cursor;
    const has_gap = !!previous && (previous.stream !== stream || previous.next_seq !== seq);
    this.cursor = { stream, next_seq: seq === undefined ? undefined : seq + messages.length };
    const removed = keyframe
      ? [...this.rows.keys()].filter((key) => !(key in rows))
      : (frame.removed ?? []);
    for (const key of removed) this.rows.delete(key);
    for (const [key, value] of Object.entries(rows)) {
      if (keyframe && JSON.stringify(value) === JSON.stringify(this.rows.get(key)))
        delete rows[key];
      else this.rows.set(key, value);
    }
    const changeCount = Object.keys(rows).length + removed.length + messages.length;
    return changeCount > 0 || has_gap || !previous
      ? { rows, removed, messages, has_gap }
      : undefined;
  }
}

/** Sends a session's subscriptions after each `sync`, and passes their frames to the game. */
export class Subscriptions {
  #nextId = 0;
  readonly #entries = new Map<number, Entry>();
  /** The subscriptions whose `unsubscribe` frame is due. */
  #closedIds: number[] = [];

  constructor(
    private readonly runCallback: (callback: () => void) => void,
    private readonly sendFrames: () => void,
  ) {}

  addSubscription(options: SubscriptionOptions): Subscription {
    const [id, entry] = [this.#nextId++, new Entry(options)];
    this.#entries.set(id, entry);
    this.sendFrames();
    const close = () => {
      if (this.#entries.delete(id) && entry.isSent) this.#closedIds.push(id);
      this.sendFrames();
    };
    return { rows: entry.rows, close };
  }

  /** A `sync` ends the subscriptions at the gateway. */
  handleSync(): void {
    for (const entry of this.#entries.values()) entry.isSent = false;
    this.#closedIds = [];
  }

  takeFrames(generation: number): string[] {
    const frames: object[] = this.#closedIds.splice(0).map((id) => ({ type: "unsubscribe", id }));
    for (const [id, entry] of this.#entries) {
      if (entry.isSent) continue;
      entry.isSent = true;
      const { name, object, firstKey, lastKey } = entry.options;
      const keys = { first_key: firstKey?.toString(), last_key: lastKey?.toString() };
      frames.push({ type: "subscribe", generation, id, name, object, ...keys, ...entry.cursor });
    }
    return frames.map((frame) => JSON.stringify(frame));
  }

  handleFrame(frame: ChangesFrame): void {
    const [entry, { error }] = [this.#entries.get(frame.id), frame];
    if (entry === undefined) return;
    if (error) this.#entries.delete(frame.id);
    const changes = error
      ? { rows: {}, removed: [], messages: [], has_gap: false, error }
      : entry.applyFrame(frame);
    if (changes) this.runCallback(() => entry.options.onChanges(changes));
  }

  /** Ends every subscription with the code `closed`. */
  close(): void {
    const error = { code: "closed", message: "the client has stopped" };
    for (const id of [...this.#entries.keys()]) this.handleFrame({ id, error });
  }
}
