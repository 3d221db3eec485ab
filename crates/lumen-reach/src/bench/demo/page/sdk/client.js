/** The worldcut client SDK for browsers and Node.js. */
import { OutcomeLog } from "./outcomes.js";
import { GatewaySelector } from "./selection.js";
import { Session } from "./session.js";
import { createSocket, discardSocket, loadSocketClass } from "./socket.js";
import { Subscriptions, } from "./subscriptions.js";
import { MAX_TIMEOUT_MS, Timeouts } from "./timeouts.js";
import { View } from "./view.js";
/** After these, a reconnect would fail again or displace the actor's newer client. */
const FATAL_CODES = ["unauthorized", "malformed", "replaced", "full"];
/** A gateway that has lost the archive manager may still send results and updates. */
const LIVENESS_TYPES = ["sync", "durable", "pong"];
/** After these answers to the `hello` of a move, the previous connection is still the actor's. */
const MOVE_REFUSAL_CODES = ["unauthorized", "declined"];
/** Why a client stopped. `code` is the gateway's, or `unreachable`, or `closed`. */
export class ClientError extends Error {
    code;
    retryAfterMs;
    name = "ClientError";
    constructor(code, message, 
    /** With the code `full`: how long to wait before the next login. */
    retryAfterMs) {
        super(message);
        this.code = code;
        this.retryAfterMs = retryAfterMs;
    }
}
/** A session of one actor. It reconnects by itself until it is closed or refused. */
export class Client {
    /** The token for later reconnects. Replace it before it expires. */
    token;
    /** Resolves with the reason once the client has stopped and every action has its outcome. */
    closed;
    #options;
    #outcomes;
    #selector;
    #session;
    #subscriptions = new Subscriptions(runCallback, () => this.#sendFrames());
    #timeouts;
    #view = new View();
    #resolveClosed;
    #resolveStarted;
    #error;
    #socket;
    /** The socket of a move that has no answer yet. */
    #moveTarget;
    /** The next reconnect, ping or silence timeout. */
    #timer;
    /** Starts a new session, and resolves once a gateway has accepted it. */
    static async connect(options) {
        const client = new Client(options);
        await loadSocketClass();
        const timeoutMs = Math.min(options.connectTimeoutMs ?? 30_000, MAX_TIMEOUT_MS);
        const message = `no gateway accepted the session within ${timeoutMs} ms`;
        const timer = setTimeout(() => client.#stop("unreachable", message), timeoutMs);
        const started = new Promise((resolve) => (client.#resolveStarted = resolve));
        client.#openSocket();
        const error = await Promise.race([started, client.closed]);
        clearTimeout(timer);
        if (error)
            throw error;
        return client;
    }
    constructor(options) {
        if (options.gateways.length === 0)
            throw new RangeError("`gateways` is empty");
        for (const url of options.gateways)
            new URL(url);
        this.token = options.token;
        this.closed = new Promise((resolve) => (this.#resolveClosed = resolve));
        this.#options = options;
        const { onOutcome, resubmitLost = false } = options;
        this.#outcomes = new OutcomeLog(onOutcome && ((event) => runCallback(() => onOutcome(event))));
        this.#session = new Session(resubmitLost, options.gateways.length > 1, this.#outcomes, this.#subscriptions);
        this.#timeouts = new Timeouts(Math.min(options.silenceTimeoutMs ?? 2_000, MAX_TIMEOUT_MS));
        this.#selector = new GatewaySelector(options.gateways, this.#timeouts);
    }
    /**
     * Queues an action. Actions start in the order of submission.
     * Throws if the client has stopped, or if 16,384 actions have no outcome yet.
     */
    submit(action) {
        if (this.#error)
            throw this.#error;
        const handle = this.#session.submit(action);
        this.#sendFrames();
        return handle;
    }
    /**
     * Sends an input, which replaces any that is unsent. Returns the number by which views echo it.
     * Throws if the client has stopped, or if the JSON has over 4 KiB.
     */
    sendInput(input) {
        if (this.#error)
            throw this.#error;
        const number = this.#session.setInput(input);
        this.#sendFrames();
        return number;
    }
    /** Starts a subscription. Throws if the client has stopped. */
    subscribe(options) {
        if (this.#error)
            throw this.#error;
        return this.#subscriptions.addSubscription(options);
    }
    /** Frees the finished actions below `actionId`. `onOutcome` gets no revision of them. */
    forgetOutcomesBefore(actionId) {
        this.#outcomes.forgetOutcomesBefore(actionId);
    }
    /** Ends the session. Actions that were sent and are not yet durable finish as `unknown`. */
    close() {
        this.#stop("closed", "the client was closed");
    }
    #openSocket() {
        this.#selector.raceHandshakes((socket) => {
            if (socket === undefined)
                return this.#reconnect();
            this.#socket = socket;
            this.#readFrames(socket);
            socket.send(this.#session.buildHello(this.token));
            this.#restartSilenceTimer(socket);
        });
    }
    #readFrames(socket) {
        socket.onerror = socket.onclose = () => this.#reconnect();
        socket.onmessage = ({ data }) => {
            const frame = this.#decodeFrame(data);
            if (LIVENESS_TYPES.includes(frame.type))
                this.#restartSilenceTimer(socket);
            if (frame.type === "pong" && this.#timeouts.isKeepaliveDue(performance.now())) {
                this.#sendPing(socket);
            }
            this.#handleFrame(frame);
            this.#outcomes.deliverEvents();
        };
    }
    #decodeFrame(data) {
        // The last fragment counts as one too, and so does a frame between two fragments.
        const wasPartial = this.#view.fragments.length > 0;
        const wasKeyframe = this.#view.hasPartialKeyframe();
        const isText = typeof data === "string";
        const frame = isText ? JSON.parse(data) : this.#view.addMessage(data);
        let kind = frame.type;
        if (kind !== "sync" && (wasPartial || kind === "fragment")) {
            const isKeyframe = wasKeyframe || this.#view.hasPartialKeyframe();
            kind = isKeyframe ? "keyframe_fragment" : "difference_fragment";
        }
        this.#timeouts.recordFrame(performance.now(), kind, isText ? data.length : data.byteLength);
        return frame;
    }
    #sendPing(socket) {
        this.#timeouts.recordPing(performance.now());
        socket.send('{"type":"ping"}');
    }
    #restartSilenceTimer(socket) {
        const halfTimeoutMs = this.#timeouts.getPingDelay();
        this.#setTimer(halfTimeoutMs, () => {
            this.#sendPing(socket);
            this.#setReadTimer(halfTimeoutMs, () => {
                this.#timeouts.recordSilence();
                this.#reconnect();
            });
        });
    }
    #handleFrame(frame) {
        switch (frame.type) {
            case "sync": {
                const sync = this.#session.handleSync(frame);
                // The previous connection may have ended within a frame.
                this.#view.fragments = [];
                this.#sendFrames();
                this.#resolveStarted?.();
                this.#outcomes.deliverEvents();
                return runCallback(() => this.#options.onSync?.(sync));
            }
            case "result":
                // The frame omits a `start_epoch` that equals `epoch`.
                frame.start_epoch ??= frame.epoch;
                return this.#session.handleResult(frame.seq, frame);
            case "durable":
                this.#session.handleDurable(frame.snapshot, frame.seqs);
                return this.#sendFrames();
            case "update":
                return runCallback(() => this.#options.onUpdate?.(frame));
            case "changes":
                return this.#subscriptions.handleFrame(frame);
            case "affinity":
                return this.#followHint(frame.url, frame.location);
            case "error":
                if (FATAL_CODES.includes(frame.code)) {
                    const notice = this.#session.takePendingNotice();
                    if (notice)
                        runCallback(() => this.#options.onSync?.(notice));
                    return this.#stop(frame.code, frame.message, frame.retry_after_ms);
                }
                if (frame.code === "session_expired")
                    this.#session.restart(frame.history_lost);
                return this.#reconnect();
        }
    }
    /** Connects only to a URL of `gateways`, so that no hint can redirect the token or remove TLS. */
    #followHint(hintedUrl, location) {
        const url = this.#options.gateways.find((url) => normalizeUrl(url) === normalizeUrl(hintedUrl));
        if (url === undefined || !this.#timeouts.startMove(performance.now()))
            return;
        discardSocket(this.#moveTarget);
        const target = createSocket(url);
        this.#moveTarget = target;
        target.onopen = () => this.#moveSession(this.#socket, target, location);
    }
    /** Replaces `source` with `target`, unless the gateway of `target` refuses the move. */
    #moveSession(source, target, location) {
        const deferred = [];
        source.onmessage = (message) => deferred.push(message);
        source.onerror = source.onclose = null;
        target.send(this.#session.startMove(this.token, location));
        this.#setReadTimer(this.#timeouts.silenceTimeoutMs, () => this.#reconnect());
        target.onerror = target.onclose = () => this.#reconnect();
        target.onmessage = (answer) => {
            const frame = JSON.parse(answer.data);
            const isRefused = frame.type === "error" && MOVE_REFUSAL_CODES.includes(frame.code);
            if (isRefused)
                this.#session.cancelMove();
            if (frame.type === "sync")
                this.#timeouts.finishMove(performance.now());
            const socket = isRefused ? source : target;
            discardSocket(isRefused ? target : source);
            [this.#socket, this.#moveTarget] = [socket, undefined];
            this.#readFrames(socket);
            this.#restartSilenceTimer(socket);
            this.#sendFrames();
            for (const message of isRefused ? deferred : [answer])
                socket.onmessage?.(message);
        };
    }
    #sendFrames() {
        for (const frame of this.#session.takeFrames())
            this.#socket?.send(frame);
    }
    #reconnect() {
        this.#closeSocket();
        // The jitter spreads out the clients of a gateway that failed.
        const delayMs = this.#timeouts.takeReconnectDelay() * (0.5 + Math.random() / 2);
        this.#setTimer(delayMs, () => this.#openSocket());
    }
    #stop(code, message, retryAfterMs) {
        this.#error ??= new ClientError(code, message, retryAfterMs);
        clearTimeout(this.#timer);
        this.#closeSocket();
        this.#session.close();
        this.#outcomes.deliverEvents();
        this.#subscriptions.close();
        this.#resolveClosed(this.#error);
    }
    #closeSocket() {
        this.#selector.cancelHandshakes();
        discardSocket(this.#socket);
        discardSocket(this.#moveTarget);
        this.#socket = this.#moveTarget = undefined;
        this.#session.handleDisconnect();
    }
    /** Times the last fifth separately, so that a resumed process reads its buffered frames first. */
    #setReadTimer(timeoutMs, callback) {
        const lastPartMs = timeoutMs / 5;
        this.#setTimer(timeoutMs - lastPartMs, () => this.#setTimer(lastPartMs, callback));
    }
    #setTimer(delayMs, callback) {
        clearTimeout(this.#timer);
        this.#timer = setTimeout(callback, delayMs);
    }
}
/** An exception stays uncaught, but does not keep the socket from delivering further frames. */
function runCallback(callback) {
    try {
        callback();
    }
    catch (error) {
        queueMicrotask(() => {
            throw error;
        });
    }
}
function normalizeUrl(url) {
    return url.replace(/\/$/, "").toLowerCase();
}
