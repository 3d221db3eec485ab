/** The worldcut client SDK for browsers and Node.js. */

import { type ActionResult, type OutcomeEvent, OutcomeLog } from "./outcomes.js";
import { GatewaySelector } from "./selection.js";
import { type ActionHandle, Session, type Sync } from "./session.js";
import { createSocket, discardSocket, loadSocketClass } from "./socket.js";
import {
  type ChangesFrame,
  type Subscription,
  type SubscriptionOptions,
  Subscriptions,
} from "./subscriptions.js";
import { MAX_TIMEOUT_MS, Timeouts } from "./timeouts.js";
import { View } from "./view.js";

export type { ActionResult, Outcome, OutcomeEvent } from "./outcomes.js";
export type { ActionHandle, Sync } from "./session.js";
export type { Changes, Subscription, SubscriptionOptions } from "./subscriptions.js";

/** After these, a reconnect would fail again or displace the actor's newer client. */
const FATAL_CODES = ["unauthorized", "malformed", "replaced", "full"];
/** A gateway that has lost the archive manager may still send results and updates. */
const LIVENESS_TYPES = ["sync", "durable", "pong"];
/** After these answers to the `hello` of a move, the previous connection is still the actor's. */
const MOVE_REFUSAL_CODES = ["unauthorized", "declined"];

export interface ClientOptions {
  /** `ws://` or `wss://` URLs. The client tries them in a random order. */
  gateways: readonly string[];
  token: string;
  /** Whether a lost action is sent again instead of finishing as `lost`. Default: false. */
  resubmitLost?: boolean;
  /** A gateway that is silent for this long, despite a ping, is abandoned. Default: 2,000. */
  silenceTimeoutMs?: number;
  /** How long `connect` tries. Later reconnects have no limit. Default: 30,000. */
  connectTimeoutMs?: number;
  /** Called with each action's outcome and each revision of it, in order. */
  onOutcome?: (event: OutcomeEvent) => void;
  /** Called after each connect and each rollback. */
  onSync?: (sync: Sync) => void;
  onUpdate?: (update: Record<string, unknown>) => void;
}

/** Why a client stopped. `code` is the gateway's, or `unreachable`, or `closed`. */
export class ClientError extends Error {
  override readonly name = "ClientError";

  constructor(
    readonly code: string,
    message: string,
    /** With the code `full`: how long to wait before the next login. */
    readonly retryAfterMs?: number,
  ) {
    super(message);
  }
}

type Frame =
  | ({ type: "sync" } & Omit<Sync, "history_lost">)
  | ({ type: "result"; seq: number } & ActionResult)
  | { type: "durable"; snapshot: number; seqs: number[] }
  | ({ type: "changes" } & ChangesFrame)
  | { type: "update" | "fragment" | "pong" }
  | { type: "affinity"; url: string; location: number }
  | {
      type: "error";
      code: string;
      message: string;
      history_lost?: boolean;
      retry_after_ms?: number;
    };

/** A session of one actor. It reconnects by itself until it is closed or refused. */
export class Client {
  /** The token for later reconnects. Replace it before it expires. */
  token: string;
  /** Resolves with the reason once the client has stopped and every action has its outcome. */
  readonly closed: Promise<ClientError>;

  readonly #options: ClientOptions;
  readonly #outcomes: OutcomeLog;
  readonly #selector: GatewaySelector;
  readonly #session: Session;
  readonly #subscriptions = new Subscriptions(runCallback, () => this.#sendFrames());
  readonly #timeouts: Timeouts;
  readonly #view = new View();
  #resolveClosed!: (error: ClientError) => void;
  #resolveStarted: (() => void) | undefined;
  #error: ClientError | undefined;
  #socket: WebSocket | undefined;
  /** The socket of a move that has no answer yet. */
  #moveTarget: WebSocket | undefined;
  /** The next reconnect, ping or silence timeout. */
  #timer: ReturnType<typeof setTimeout> | undefined;

  /** Starts a new session, and resolves once a gateway has accepted it. */
  static async connect(options: ClientOptions): Promise<Client> {
    const client = new Client(options);
    await loadSocketClass();
    const timeoutMs = Math.min(options.connectTimeoutMs ?? 30_000, MAX_TIMEOUT_MS);
    const message = `no gateway accepted the session within ${timeoutMs} ms`;
    const timer = setTimeout(() => client.#stop("unreachable", message), timeoutMs);
    const started = new Promise<void>((resolve) => (client.#resolveStarted = resolve));
    client.#openSocket();
    const error = await Promise.race([started, client.closed]);
    clearTimeout(timer);
    if (error) throw error;
    return client;
  }

  private constructor(options: ClientOptions) {
    if (options.gateways.length === 0) throw new RangeError("`gateways` is empty");
    for (const url of options.gateways) new URL(url);
    this.token = options.token;
    this.closed = new Promise((resolve) => (this.#resolveClosed = resolve));
    this.#options = options;
    const { onOutcome, resubmitLost = false } = options;
    this.#outcomes = new OutcomeLog(onOutcome && ((event) => runCallback(() => onOutcome(event))));
    this.#session = new Session(
      resubmitLost,
      options.gateways.length > 1,
      this.#outcomes,
      this.#subscriptions,
    );
    this.#timeouts = new Timeouts(Math.min(options.silenceTimeoutMs ?? 2_000, MAX_TIMEOUT_MS));
    this.#selector = new GatewaySelector(options.gateways, this.#timeouts);
  }

  /**
   * Queues an action. Actions start in the order of submission.
   * Throws if the client has stopped, or if 16,384 actions have no outcome yet.
   */
  submit<T = unknown>(action: { kind: string; [field: string]: unknown }): ActionHandle<T> {
    if (this.#error) throw this.#error;
    const handle = this.#session.submit(action);
    this.#sendFrames();
    return handle as ActionHandle<T>;
  }

  /**
   * Sends an input, which replaces any that is unsent. Returns the number by which views echo it.
   * Throws if the client has stopped, or if the JSON has over 4 KiB.
   */
  sendInput(input: { kind: string; [field: string]: unknown }): number {
    if (this.#error) throw this.#error;
    const number = this.#session.setInput(input);
    this.#sendFrames();
    return number;
  }

  /** Starts a subscription. Throws if the client has stopped. */
  subscribe<T = unknown>(options: SubscriptionOptions<T>): Subscription<T> {
    if (this.#error) throw this.#error;
    return this.#subscriptions.addSubscription(options as SubscriptionOptions) as Subscription<T>;
  }

  /** Frees the finished actions below `actionId`. `onOutcome` gets no revision of them. */
  forgetOutcomesBefore(actionId: number): void {
    this.#outcomes.forgetOutcomesBefore(actionId);
  }

  /** Ends the session. Actions that were sent and are not yet durable finish as `unknown`. */
  close(): void {
    this.#stop("closed", "the client was closed");
  }

  #openSocket(): void {
    this.#selector.raceHandshakes((socket) => {
      if (socket === undefined) return this.#reconnect();
      this.#socket = socket;
      this.#readFrames(socket);
      socket.send(this.#session.buildHello(this.token));
      this.#restartSilenceTimer(socket);
    });
  }

  #readFrames(socket: WebSocket): void {
    socket.onerror = socket.onclose = () => this.#reconnect();
    socket.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
      const frame = this.#decodeFrame(data);
      if (LIVENESS_TYPES.includes(frame.type)) this.#restartSilenceTimer(socket);
      if (frame.type === "pong" && this.#timeouts.isKeepaliveDue(performance.now())) {
        this.#sendPing(socket);
      }
      this.#handleFrame(frame);
      this.#outcomes.deliverEvents();
    };
  }

  #decodeFrame(data: string | ArrayBuffer): Frame {
    // The last fragment counts as one too, and so does a frame between two fragments.
    const wasPartial = this.#view.fragments.length > 0;
    const wasKeyframe = this.#view.hasPartialKeyframe();
    const isText = typeof data === "string";
    const frame = isText ? (JSON.parse(data) as Frame) : this.#view.addMessage(data);
    let kind: string = frame.type;
    if (kind !== "sync" && (wasPartial || kind === "fragment")) {
      const isKeyframe = wasKeyframe || this.#view.hasPartialKeyframe();
      kind = isKeyframe ? "keyframe_fragment" : "difference_fragment";
    }
    this.#timeouts.recordFrame(performance.now(), kind, isText ? data.length : data.byteLength);
    return frame;
  }

  #sendPing(socket: WebSocket): void {
    this.#timeouts.recordPing(performance.now());
    socket.send('{"type":"ping"}');
  }

  #restartSilenceTimer(socket: WebSocket): void {
    const halfTimeoutMs = this.#timeouts.getPingDelay();
    this.#setTimer(halfTimeoutMs, () => {
      this.#sendPing(socket);
      this.#setReadTimer(halfTimeoutMs, () => {
        this.#timeouts.recordSilence();
        this.#reconnect();
      });
    });
  }

  #handleFrame(frame: Frame): void {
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
          if (notice) runCallback(() => this.#options.onSync?.(notice));
          return this.#stop(frame.code, frame.message, frame.retry_after_ms);
        }
        if (frame.code === "session_expired") this.#session.restart(frame.history_lost);
        return this.#reconnect();
    }
  }

  /** Connects only to a URL of `gateways`, so that no hint can redirect the token or remove TLS. */
  #followHint(hintedUrl: string, location: number): void {
    const url = this.#options.gateways.find((url) => normalizeUrl(url) === normalizeUrl(hintedUrl));
    if (url === undefined || !this.#timeouts.startMove(performance.now())) return;
    discardSocket(this.#moveTarget);
    const target = createSocket(url);
    this.#moveTarget = target;
    target.onopen = () => this.#moveSession(this.#socket!, target, location);
  }

  /** Replaces `source` with `target`, unless the gateway of `target` refuses the move. */
  #moveSession(source: WebSocket, target: WebSocket, location: number): void {
    const deferred: MessageEvent[] = [];
    source.onmessage = (message) => deferred.push(message);
    source.onerror = source.onclose = null;
    target.send(this.#session.startMove(this.token, location));
    this.#setReadTimer(this.#timeouts.silenceTimeoutMs, () => this.#reconnect());
    target.onerror = target.onclose = () => this.#reconnect();
    target.onmessage = (answer: MessageEvent<string>) => {
      const frame = JSON.parse(answer.data) as Frame;
      const isRefused = frame.type === "error" && MOVE_REFUSAL_CODES.includes(frame.code);
      if (isRefused) this.#session.cancelMove();
      if (frame.type === "sync") this.#timeouts.finishMove(performance.now());
      const socket = isRefused ? source : target;
      discardSocket(isRefused ? target : source);
      [this.#socket, this.#moveTarget] = [socket, undefined];
      this.#readFrames(socket);
      this.#restartSilenceTimer(socket);
      this.#sendFrames();
      for (const message of isRefused ? deferred : [answer]) socket.onmessage?.(message);
    };
  }

  #sendFrames(): void {
    for (const frame of this.#session.takeFrames()) this.#socket?.send(frame);
  }

  #reconnect(): void {
    this.#closeSocket();
    // The jitter spreads out the clients of a gateway that failed.
    const delayMs = this.#timeouts.takeReconnectDelay() * (0.5 + Math.random() / 2);
    this.#setTimer(delayMs, () => this.#openSocket());
  }

  #stop(code: string, message: string, retryAfterMs?: number): void {
    this.#error ??= new ClientError(code, message, retryAfterMs);
    clearTimeout(this.#timer);
    this.#closeSocket();
    this.#session.close();
    this.#outcomes.deliverEvents();
    this.#subscriptions.close();
    this.#resolveClosed(this.#error);
  }

  #closeSocket(): void {
    this.#selector.cancelHandshakes();
    discardSocket(this.#socket);
    discardSocket(this.#moveTarget);
    this.#socket = this.#moveTarget = undefined;
    this.#session.handleDisconnect();
  }

  /** Times the last fifth separately, so that a resumed process reads its buffered frames first. */
  #setReadTimer(timeoutMs: number, callback: () => void): void {
    const lastPartMs = timeoutMs / 5;
    this.#setTimer(timeoutMs - lastPartMs, () => this.#setTimer(lastPartMs, callback));
  }

  #setTimer(delayMs: number, callback: () => void): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(callback, delayMs);
  }
}

/** An exception stays uncaught, but does not keep the socket from delivering further frames. */
function runCallback(callback: () => void): void {
  try {
    callback();
  } catch (error) {
    queueMicrotask(() => {
      throw error;
    });
  }
}

function normalizeUrl(url: string): string {
  return url.replace(/\/$/, "").toLowerCase();
}
