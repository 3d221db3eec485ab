/** Subscriptions to an actor's own assets, to a range of any object's rows, and to topics. */
class Entry {
    options;
    rows = new Map();
    /** The gateway has had the `subscribe` frame since the last `sync`. */
    isSent = false;
    /** Where a topic continues. It is present from the first frame on. */
    cursor;
    constructor(options) {
        this.options = options;
    }
    /** Returns `undefined` if the frame has changed nothing, as most do after a reconnect. */
    applyFrame(frame) {
        const { keyframe, stream, seq, messages = [], rows = {} } = frame;
        const previous = this.cursor;
        const has_gap = !!previous && (previous.stream !== stream || previous.next_seq !== seq);
        this.cursor = { stream, next_seq: seq === undefined ? undefined : seq + messages.length };
        const removed = keyframe
            ? [...this.rows.keys()].filter((key) => !(key in rows))
            : (frame.removed ?? []);
        for (const key of removed)
            this.rows.delete(key);
        for (const [key, value] of Object.entries(rows)) {
            if (keyframe && JSON.stringify(value) === JSON.stringify(this.rows.get(key)))
                delete rows[key];
            else
                this.rows.set(key, value);
        }
        const changeCount = Object.keys(rows).length + removed.length + messages.length;
        return changeCount > 0 || has_gap || !previous
            ? { rows, removed, messages, has_gap }
            : undefined;
    }
}
/** Sends a session's subscriptions after each `sync`, and passes their frames to the game. */
export class Subscriptions {
    runCallback;
    sendFrames;
    #nextId = 0;
    #entries = new Map();
    /** The subscriptions whose `unsubscribe` frame is due. */
    #closedIds = [];
    constructor(runCallback, sendFrames) {
        this.runCallback = runCallback;
        this.sendFrames = sendFrames;
    }
    addSubscription(options) {
        const [id, entry] = [this.#nextId++, new Entry(options)];
        this.#entries.set(id, entry);
        this.sendFrames();
        const close = () => {
            if (this.#entries.delete(id) && entry.isSent)
                this.#closedIds.push(id);
            this.sendFrames();
        };
        return { rows: entry.rows, close };
    }
    /** A `sync` ends the subscriptions at the gateway. */
    handleSync() {
        for (const entry of this.#entries.values())
            entry.isSent = false;
        this.#closedIds = [];
    }
    takeFrames(generation) {
        const frames = this.#closedIds.splice(0).map((id) => ({ type: "unsubscribe", id }));
        for (const [id, entry] of this.#entries) {
            if (entry.isSent)
                continue;
            entry.isSent = true;
            const { name, object, firstKey, lastKey } = entry.options;
            const keys = { first_key: firstKey?.toString(), last_key: lastKey?.toString() };
            frames.push({ type: "subscribe", generation, id, name, object, ...keys, ...entry.cursor });
        }
        return frames.map((frame) => JSON.stringify(frame));
    }
    handleFrame(frame) {
        const [entry, { error }] = [this.#entries.get(frame.id), frame];
        if (entry === undefined)
            return;
        if (error)
            this.#entries.delete(frame.id);
        const changes = error
            ? { rows: {}, removed: [], messages: [], has_gap: false, error }
            : entry.applyFrame(frame);
        if (changes)
            this.runCallback(() => entry.options.onChanges(changes));
    }
    /** Ends every subscription with the code `closed`. */
    close() {
        const error = { code: "closed", message: "the client has stopped" };
        for (const id of [...this.#entries.keys()])
            this.handleFrame({ id, error });
    }
}
