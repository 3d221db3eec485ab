/** The client's side of the protocol, without I/O. */

/** The most actions sent ahead of the acknowledgement: half the gateway's limit. */
const MAX_SENT_ACTIONS = 8_192;
const MAX_UNFINISHED_ACTIONS = 16_384;

interface ActionError {
  code: string;
  message: string;
}

/**
 * What an action returned, and the epochs in which it started and finished. With `value_error` it
 * succeeded, but that error has replaced its `value` by `null`.
 */
export type ActionResult<T = unknown> =
  | {
      ok: true;
      start_epoch: number;
      epoch: number;
      value: T;
      value_error?: ActionError;
    }
  | { ok: false; start_epoch: number; epoch: number; error: ActionError };

/** How an action ended. */
export type Outcome<T = unknown> =
  /** A complete snapshot holds this result, which may be a failure. */
  | { status: "durable"; result: ActionResult<T> }
  /** The action has no effect, now or later. It is safe to submit it again. */
  | { status: "lost" }
  /** The world has gone back to a snapshot from before the action started, so it has no effect. */
  | { status: "revoked" }
  /** The action may have taken effect, at most once. */
  | { status: "unknown" };

/** Follows one action. Neither promise rejects. */
export interface ActionHandle<T = unknown> {
  /**
   * The first result, which a rollback can still undo; `undefined` if the action had none, or a
   * notice has taken it back.
   */
  readonly result: Promise<ActionResult<T> | undefined>;
  readonly outcome: Promise<Outcome<T>>;
}

/** The start of a connection or of a generation. */
export interface Sync {
  generation: number;
  next_seq: number;
  actor: string;
  resume: string;
  /** A durable result is revoked if `start_epoch` is above this, and unknown if only `epoch` is. */
  restored?: number;
  revoked_seq?: number;
  /** The world may lack any of the actions that were reported as durable. */
  history_lost: boolean;
}

/** A promise keeps its value. Each wait for this one gets the value that `revise` returns then. */
class RevisedPromise<T> extends Promise<T> {
  static override readonly [Symbol.species] = Promise;

  constructor(
    first: Promise<T>,
    private readonly revise: (value: T) => T,
  ) {
    super((resolve) => resolve(first));
  }

  override then<A = T, B = never>(
    onFulfilled?: ((value: T) => A | PromiseLike<A>) | null,
    onRejected?: ((reason: unknown) => B | PromiseLike<B>) | null,
  ): Promise<A | B> {
    return super.then(this.revise).then(onFulfilled, onRejected);
  }
}

class Action implements ActionHandle {
  /** The action cannot have started in an earlier epoch. */
  earliestEpoch = 0;
  provisional: ActionResult | undefined;
  isFinished = false;
  resolveResult!: (result: ActionResult | undefined) => void;
  #resolveOutcome!: (outcome: Outcome) => void;
  readonly result: ActionHandle["result"];
  readonly outcome: ActionHandle["outcome"];
  /** How many of `notices` preceded the outcome. */
  #noticeCount = 0;
  #firstOutcome: Outcome | undefined;

  /** `notices` has the session's notices of revoked actions. */
  constructor(
    readonly json: string,
    private readonly notices: readonly Sync[],
  ) {
    const submissionNoticeCount = notices.length;
    const result: Action["result"] = new Promise((resolve) => (this.resolveResult = resolve));
    this.result = new RevisedPromise(result, (value) => {
      if (notices.length === submissionNoticeCount || !this.#firstOutcome) return value;
      return this.#reviseOutcome(this.#firstOutcome).status === "durable" ? value : undefined;
    });
    const first = new Promise<Outcome>((resolve) => (this.#resolveOutcome = resolve));
    this.outcome = new RevisedPromise(first, (outcome) => this.#reviseOutcome(outcome));
  }

  /**
   * Applies the later notices, which the game may have handled already. Only the newest can revoke
   * the action, since a later restore may undo an earlier one.
   */
  #reviseOutcome(outcome: Outcome): Outcome {
    const notices = this.notices.slice(this.#noticeCount);
    if (outcome.status === "revoked" && notices.length > 1) return { status: "unknown" };
    if (outcome.status !== "durable") return outcome;
    for (const [index, { restored = Infinity, history_lost }] of notices.entries()) {
      const isNewest = index === notices.length - 1;
      if (outcome.result.start_epoch > restored && isNewest) return { status: "revoked" };
      if (history_lost || outcome.result.epoch > restored) return { status: "unknown" };
    }
    return outcome;
  }

  /** Only the first outcome counts. */
  finish(outcome: Outcome): void {
    if (!this.isFinished) this.#noticeCount = this.notices.length;
    this.isFinished = true;
    this.#firstOutcome ??= outcome;
    this.resolveResult(undefined);
    this.#resolveOutcome(outcome);
  }
}

/** Numbers one actor's actions and tracks each to its outcome, across connections. */
export class Session {
  #id = generateSessionId();
  #resume: string | undefined;
  /** The generation of the last `sync`, while its connection is usable. */
  #generation: number | undefined;
  /** The generation in which a move started, until the next `sync`. */
  #moveGeneration: number | undefined;
  #ackSeq = 0;
  #isHistoryLost = false;
  readonly #notices: Sync[] = [];
  #lastSync: Omit<Sync, "history_lost"> | undefined;
  /** The lowest epoch that the cluster can be in, given the frames so far. */
  #earliestEpoch = 0;
  /** The actions from `ackSeq + 1` on. */
  #sent: Action[] = [];
  #unsent: Action[] = [];

  constructor(
    private readonly resubmitLost: boolean,
    private readonly affinity: boolean,
  ) {}

  submit(action: object): ActionHandle {
    if (this.#sent.length + this.#unsent.length >= MAX_UNFINISHED_ACTIONS) {
      throw new RangeError(`the session has ${MAX_UNFINISHED_ACTIONS} unfinished actions`);
    }
    const entry = new Action(JSON.stringify(action), this.#notices);
    this.#unsent.push(entry);
    return entry;
  }

  buildHello(token: string, location?: number): string {
    const hello = {
      token,
      session: this.#id,
      ack_seq: this.#ackSeq,
      resume: this.#resume,
    };
    const options = { affinity: this.affinity, location, binary_views: true, view_fragments: true };
    return JSON.stringify({ type: "hello", ...hello, ...options });
  }

  /** Holds actions back, and returns the `hello` for the gateway that a hint named. */
  startMove(token: string, location: number): string {
    [this.#moveGeneration, this.#generation] = [this.#generation, undefined];
    return this.buildHello(token, location);
  }

  /** Continues on the connection from before `startMove`. */
  cancelMove(): void {
    [this.#generation, this.#moveGeneration] = [this.#moveGeneration, undefined];
  }

  /** Returns the action frames that may be sent now. */
  takeFrames(): string[] {
    if (this.#generation === undefined) return [];
    return this.#unsent.splice(0, MAX_SENT_ACTIONS - this.#sent.length).map((action) => {
      action.earliestEpoch = this.#earliestEpoch;
      const seq = this.#ackSeq + this.#sent.push(action);
      const numbers = `"generation":${this.#generation},"seq":${seq},"ack_seq":${this.#ackSeq}`;
      return `{"type":"action",${numbers},"action":${action.json}}`;
    });
  }

  handleSync(frame: Omit<Sync, "history_lost">): Sync {
    const { generation, next_seq, resume, restored, revoked_seq = Infinity } = frame;
    if (restored !== undefined) {
      this.#finishSent((seq, action) => seq >= revoked_seq || action.earliestEpoch > restored);
      this.#earliestEpoch = restored + 1;
    }
    const missing = this.#sent.splice(next_seq - this.#ackSeq - 1);
    const lost = missing.filter((action) => !action.isFinished);
    const history_lost = this.#isHistoryLost || lost.length < missing.length;
    this.#isHistoryLost = false;
    // Without a rollback, these actions were only overtaken by the move, and have never started.
    const isOvertaken = this.#moveGeneration === generation;
    this.#moveGeneration = undefined;
    if (this.resubmitLost || isOvertaken) this.#unsent.unshift(...lost);
    else for (const action of lost) action.finish({ status: "lost" });
    this.#generation = generation;
    this.#resume = resume;
    this.#lastSync = { generation, next_seq, actor: frame.actor, resume };
    if (restored !== undefined || history_lost) this.#notices.push({ ...frame, history_lost });
    return { ...frame, history_lost };
  }

  /** Returns the notice of a lost history that the next `sync` would have carried. */
  takePendingNotice(): Sync | undefined {
    if (!this.#isHistoryLost || this.#lastSync === undefined) return undefined;
    this.#isHistoryLost = false;
    this.#notices.push({ ...this.#lastSync, history_lost: true });
    return { ...this.#lastSync, history_lost: true };
  }

  handleResult(seq: number, result: ActionResult): void {
    this.#earliestEpoch = Math.max(this.#earliestEpoch, result.epoch);
    const action = this.#sent[seq - this.#ackSeq - 1];
    if (action === undefined) return;
    action.provisional = result;
    action.resolveResult(result);
  }

  handleDurable(snapshot: number, seqs: number[]): void {
    this.#earliestEpoch = Math.max(this.#earliestEpoch, snapshot + 1);
    for (const seq of seqs) {
      const action = this.#sent[seq - this.#ackSeq - 1];
      if (action?.provisional) action.finish({ status: "durable", result: action.provisional });
    }
    while (this.#sent[0]?.isFinished) {
      this.#sent.shift();
      this.#ackSeq += 1;
    }
  }

  /** Holds further actions back until the next `sync`. */
  handleDisconnect(): void {
    this.#generation = undefined;
  }

  /** Continues under a new id, because the cluster no longer knows the session. */
  restart(isHistoryLost = false): void {
    this.#finishSent(() => false);
    this.#isHistoryLost ||= isHistoryLost;
    this.#id = generateSessionId();
    this.#generation = this.#moveGeneration = this.#resume = undefined;
    // The cluster may now be in another history, whose epochs are lower.
    this.#earliestEpoch = 0;
  }

  /** Finishes every action: the sent ones as unknown, and the others as lost. */
  close(): void {
    this.restart();
    for (const action of this.#unsent.splice(0)) action.finish({ status: "lost" });
  }

  #finishSent(isRevoked: (seq: number, action: Action) => boolean): void {
    for (const [index, action] of this.#sent.splice(0).entries()) {
      action.finish({
        status: isRevoked(this.#ackSeq + 1 + index, action) ? "revoked" : "unknown",
      });
    }
    this.#ackSeq = 0;
  }
}

/** `crypto.randomUUID` is missing on pages that are served over plain HTTP. */
function generateSessionId(): string {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}
