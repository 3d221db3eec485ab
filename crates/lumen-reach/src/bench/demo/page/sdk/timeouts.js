/**
 * When a client pings, gives up on a gateway, reconnects and moves.
 * `sdk/conformance/timeouts/vectors.json` specifies this for every SDK.
 */
const FIRST_RECONNECT_DELAY_MS = 20;
const MAX_RECONNECT_DELAY_MS = 1_000;
const MAX_SILENCE_FACTOR = 32;
/** After many failures, Chromium delays each handshake by up to 5 s. */
const MAX_HANDSHAKE_FACTOR = 4;
const HANDSHAKES_PER_SILENCE_TIMEOUT = 8;
/** A frame of this size can take the whole silence timeout on a slow link. */
const LARGE_FRAME_BYTES = 64 << 10;
/** A gateway's own ping waits behind a view in parts, whose `pong`s cause a ping this often. */
const KEEPALIVE_INTERVAL_MS = 5_000;
/** How long affinity hints are ignored after a move, and after the start of one that fails. */
const MOVE_INTERVAL_MS = 1_000;
const FAILED_MOVE_INTERVAL_MS = 30_000;
/** A timer of over 2^31 ms fires at once, and `MAX_SILENCE_FACTOR` times this is below that. */
export const MAX_TIMEOUT_MS = 18 * 3_600_000;
/** Times and durations are in milliseconds. */
export class Timeouts {
    silenceTimeoutMs;
    #reconnectDelayMs = FIRST_RECONNECT_DELAY_MS;
    /** Doubles after each handshake that times out, until one succeeds. */
    #handshakeFactor = 1;
    /** Doubles after each silent connection, so that a large frame can cross a slow link. */
    #silenceFactor = 1;
    /** Until then the factor stays: a keyframe follows a `sync`, and one large frame another. */
    #silenceResetTimeMs = 0;
    #lastFrameTimeMs = 0;
    #keepaliveTimeMs = 0;
    #nextMoveTimeMs = 0;
    constructor(silenceTimeoutMs) {
        this.silenceTimeoutMs = silenceTimeoutMs;
    }
    /** Returns the longest delay before the next connection, and doubles the one after it. */
    takeReconnectDelay() {
        const delayMs = this.#reconnectDelayMs;
        this.#reconnectDelayMs = Math.min(delayMs * 2, MAX_RECONNECT_DELAY_MS);
        return delayMs;
    }
    getHandshakeTimeout() {
        return this.silenceTimeoutMs * this.#handshakeFactor;
    }
    /**
     * Returns how long a handshake is pending before one with the next gateway starts too.
     * It grows from the second failure on, or a near gateway that refuses would win every race.
     */
    getHandshakeInterval() {
        const factor = Math.max(this.#reconnectDelayMs / (2 * FIRST_RECONNECT_DELAY_MS), 1);
        return this.silenceTimeoutMs * Math.min(factor / HANDSHAKES_PER_SILENCE_TIMEOUT, 1);
    }
    recordHandshake() {
        this.#handshakeFactor = 1;
    }
    recordHandshakeTimeout() {
        this.#handshakeFactor = Math.min(this.#handshakeFactor * 2, MAX_HANDSHAKE_FACTOR);
    }
    /** Returns the silence after which a ping is sent, and the time for its answer. */
    getPingDelay() {
        return (this.silenceTimeoutMs * this.#silenceFactor) / 2;
    }
    recordSilence() {
        this.#silenceFactor = Math.min(this.#silenceFactor * 2, MAX_SILENCE_FACTOR);
    }
    /** `kind` is the frame's type, `keyframe_fragment` or `difference_fragment`. */
    recordFrame(nowMs, kind, byteCount) {
        // The next fragment will take as long.
        const isSlow = nowMs - this.#lastFrameTimeMs >= this.silenceTimeoutMs / 2;
        this.#lastFrameTimeMs = nowMs;
        if (kind === "sync")
            this.#reconnectDelayMs = FIRST_RECONNECT_DELAY_MS;
        const isLarge = byteCount >= LARGE_FRAME_BYTES || kind === "keyframe_fragment";
        if (kind === "sync" || isLarge || (kind === "difference_fragment" && isSlow)) {
            this.#silenceResetTimeMs = nowMs + this.silenceTimeoutMs;
        }
        else if ((kind === "durable" || kind === "pong") && nowMs >= this.#silenceResetTimeMs) {
            this.#silenceFactor = 1;
        }
    }
    /** Returns whether a `pong` at `nowMs` is answered by a ping. */
    isKeepaliveDue(nowMs) {
        return nowMs >= this.#keepaliveTimeMs;
    }
    recordPing(nowMs) {
        this.#keepaliveTimeMs = nowMs + KEEPALIVE_INTERVAL_MS;
    }
    /** Returns whether an affinity hint at `nowMs` is followed. */
    startMove(nowMs) {
        if (nowMs < this.#nextMoveTimeMs)
            return false;
        this.#nextMoveTimeMs = nowMs + FAILED_MOVE_INTERVAL_MS;
        return true;
    }
    finishMove(nowMs) {
        this.#nextMoveTimeMs = nowMs + MOVE_INTERVAL_MS;
    }
}
