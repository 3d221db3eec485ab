/** The worldcut client SDK for browsers and Node.js. */
import { Session } from "./session.js";
const FIRST_RECONNECT_DELAY_MS = 20;
const MAX_RECONNECT_DELAY_MS = 1_000;
const MAX_SILENCE_FACTOR = 32;
/** After these, a reconnect would fail again or displace the actor's newer client. */
const FATAL_CODES = ["unauthorized", "malformed", "replaced"];
/** A gateway that has lost the archive manager may still send results and updates. */
const LIVENESS_TYPES = ["sync", "durable", "pong"];
/** Why a client stopped. `code` is the gateway's, or `unreachable`, or `closed`. */
export class ClientError extends Error {
    code;
    name = "ClientError";
    constructor(code, message) {
        super(message);
        this.code = code;
    }
}
/** A session of one actor. It reconnects by itself until it is closed or refused. */
export class Client {
    /** The token for later reconnects. Replace it before it expires. */
    token;
    /** Resolves with the reason once the client has stopped and every action has its outcome. */
    closed;
    #options;
    #session;
    #resolveClosed;
    #resolveStarted;
    #error;
    #socket;
    #gatewayIndex;
    #reconnectDelayMs = FIRST_RECONNECT_DELAY_MS;
    /** Doubles after each silent connection, so that a large frame can cross a slow link. */
    #silenceFactor = 1;
    /** The next reconnect, ping or silence timeout. */
    #timer;
    /** Starts a new session, and resolves once a gateway has accepted it. */
    static async connect(options) {
        const client = new Client(options);
        const timeoutMs = options.connectTimeoutMs ?? 30_000;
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
        this.#session = new Session(options.resubmitLost ?? false);
        this.#gatewayIndex = Math.floor(Math.random() * options.gateways.length);
    }
    /**
     * Queues an action. Actions start in the order of submission.
     * Throws if the client has stopped, or if 16,384 actions have no outcome yet.
     */
    submit(action) {
        if (this.#error)
            throw this.#error;
        const handle = this.#session.submit(action);
        this.#sendActions();
        return handle;
    }
    /** Ends the session. Actions that were sent and are not yet durable finish as `unknown`. */
    close() {
        this.#stop("closed", "the client was closed");
    }
    get #silenceTimeoutMs() {
        return this.#options.silenceTimeoutMs ?? 2_000;
    }
    #openSocket() {
        const { gateways } = this.#options;
        const socket = new WebSocket(gateways[this.#gatewayIndex++ % gateways.length]);
        this.#socket = socket;
        this.#setTimer(this.#silenceTimeoutMs, () => this.#reconnect());
        socket.onerror = socket.onclose = () => this.#reconnect();
        socket.onopen = () => {
            socket.send(this.#session.buildHello(this.token));
            this.#restartSilenceTimer(socket);
        };
        socket.onmessage = (message) => {
            const frame = JSON.parse(message.data);
            if (frame.type === "durable" || frame.type === "pong")
                this.#silenceFactor = 1;
            if (LIVENESS_TYPES.includes(frame.type))
                this.#restartSilenceTimer(socket);
            this.#handleFrame(frame);
        };
    }
    #restartSilenceTimer(socket) {
        const halfTimeoutMs = (this.#silenceTimeoutMs * this.#silenceFactor) / 2;
        this.#setTimer(halfTimeoutMs, () => {
            socket.send('{"type":"ping"}');
            this.#setTimer(halfTimeoutMs, () => {
                this.#silenceFactor = Math.min(this.#silenceFactor * 2, MAX_SILENCE_FACTOR);
                this.#reconnect();
            });
        });
    }
    #handleFrame(frame) {
        switch (frame.type) {
            case "sync":
                this.#session.handleSync(frame);
                this.#sendActions();
                this.#reconnectDelayMs = FIRST_RECONNECT_DELAY_MS;
                this.#resolveStarted?.();
                return this.#options.onSync?.(frame);
            case "result":
                return this.#session.handleResult(frame.seq, frame);
            case "durable":
                this.#session.handleDurable(frame.snapshot, frame.seqs);
                return this.#sendActions();
            case "update":
                return this.#options.onUpdate?.(frame);
            case "error":
                if (FATAL_CODES.includes(frame.code))
                    return this.#stop(frame.code, frame.message);
                if (frame.code === "session_expired")
                    this.#session.restart();
                return this.#reconnect();
        }
    }
    #sendActions() {
        for (const frame of this.#session.takeFrames())
            this.#socket?.send(frame);
    }
    #reconnect() {
        this.#closeSocket();
        // The jitter spreads out the clients of a gateway that failed.
        this.#setTimer(this.#reconnectDelayMs * (0.5 + Math.random() / 2), () => this.#openSocket());
        this.#reconnectDelayMs = Math.min(this.#reconnectDelayMs * 2, MAX_RECONNECT_DELAY_MS);
    }
    #stop(code, message) {
        this.#error ??= new ClientError(code, message);
        clearTimeout(this.#timer);
        this.#closeSocket();
        this.#session.close();
        this.#resolveClosed(this.#error);
    }
    #closeSocket() {
        const socket = this.#socket;
        this.#socket = undefined;
        this.#session.handleDisconnect();
        if (socket === undefined)
            return;
        socket.onopen = socket.onmessage = socket.onerror = socket.onclose = null;
        socket.close();
    }
    #setTimer(delayMs, callback) {
        clearTimeout(this.#timer);
        this.#timer = setTimeout(callback, delayMs);
    }
}
