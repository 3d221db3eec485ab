/** The client's side of the protocol, without I/O. */

import type { ActionResult, Outcome, OutcomeLog } from "./outcomes.js";
import type { Subscriptions } from "./subscriptions.js";

/** The most actions sent ahead of the acknowledgement: half the gateway's limit. */
const MAX_SENT_ACTIONS = 8_192;
const MAX_UNFINISHED_ACTIONS = 16_384;
const MAX_INPUT_BYTES = 4 << 10;

/** Reports the current state of one action to each wait. Neither promise rejects. */
export interface ActionHandle<T = unknown> {
  /** The `action_id` of the action's outcome events. A client numbers its actions from 0. */
  readonly id: number;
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
  /** The snapshot to which the world has gone back. `onOutcome` has named the actions. */
  restored?: number;
  revoked_seq?: number;
  /** The generation has undone nothing of the one before it, as after a patch. */
  lossless?: boolean;
  /** The world may lack any durable action, and may have any lost or revoked one. */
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
  wasSent = false;
  provisional: ActionResult | undefined;
  resolveResult!: (result: ActionResult | undefined) => void;
  #resolveOutcome!: (outcome: Outcome) => void;
  readonly result: ActionHandle["result"];
  readonly outcome: ActionHandle["outcome"];
  /** How many notices preceded `firstOutcome`. */
  #noticeCount = 0;
  #firstOutcome: Outcome | undefined;

  constructor(
    readonly id: number,
    readonly json: string,
    private readonly outcomes: OutcomeLog,
  ) {
    const submissionNoticeCount = outcomes.noticeCount;
    const reviseOutcome = (outcome: Outcome) => outcomes.reviseOutcome(outcome, this.#noticeCount);
    const result: Action["result"] = new Promise((resolve) => (this.resolveResult = resolve));
    this.result = new RevisedPromise(result, (value) => {
      if (outcomes.noticeCount === submissionNoticeCount || !this.#firstOutcome) return value;
      return reviseOutcome(this.#firstOutcome).status === "durable" ? value : undefined;
    });
    const first = new Promise<Outcome>((resolve) => (this.#resolveOutcome = resolve));
    this.outcome = new RevisedPromise(first, reviseOutcome);
  }

  get isFinished(): boolean {
    return this.#firstOutcome !== undefined;
  }

  /** Only the first outcome counts. */
  finish(outcome: Outcome, restored?: number): void {
    if (this.isFinished) return;
    this.#noticeCount = this.outcomes.noticeCount;
    this.#firstOutcome = outcome;
    this.resolveResult(undefined);
    this.#resolveOutcome(outcome);
    this.outcomes.addEvent(this.id, outcome, restored);
  }
}

/** Numbers one actor's actions and tracks each to its outcome, across connections. */
export class Session {
  #id = generateSessionId();
  #resume: string | undefined;
  /** The last `resume` of the evicted session, until the next `sync`. */
  #expiredResume: string | undefined;
  /** The generation of the last `sync`, while its connection is usable. */
  #generation: number | undefined;
  /** The generation in which a move started, until the next `sync`. */
  #moveGeneration: number | undefined;
  #ackSeq = 0;
  /** The highest `snapshot` of a `durable` frame since the last notice. */
  #durableEpoch: number | undefined;
  #nextActionId = 0;
  /** Whether the next `Sync` has to report a lost history. */
  #isHistoryLost = false;
  #lastSync: Omit<Sync, "history_lost"> | undefined;
  /** The lowest epoch that the cluster can be in, given the frames so far. */
  #earliestEpoch = 0;
  /** The actions from `ackSeq + 1` on. */
  #sent: Action[] = [];
  #unsent: Action[] = [];
  #inputNumber = 0;
  /** The newest input. It is sent again after each `sync`, and runs only if the world lacks it. */
  #inputJson: string | undefined;
  #isInputDue = false;

  constructor(
    private readonly resubmitLost: boolean,
    private readonly affinity: boolean,
    private readonly outcomes: OutcomeLog,
    private readonly subscriptions: Subscriptions,
  ) {}

  setInput(input: object): number {
    const json = JSON.stringify(input);
    if (new TextEncoder().encode(json).length > MAX_INPUT_BYTES) {
      throw new RangeError(`the input has over ${MAX_INPUT_BYTES} bytes`);
    }
    [this.#inputJson, this.#isInputDue] = [json, true];
    return ++this.#inputNumber;
  }

  submit(action: object): ActionHandle {
    if (this.#sent.length + this.#unsent.length >= MAX_UNFINISHED_ACTIONS) {
      throw new RangeError(`the session has ${MAX_UNFINISHED_ACTIONS} unfinished actions`);
    }
    const entry = new Action(this.#nextActionId, JSON.stringify(action), this.outcomes);
    this.#nextActionId += 1;
    this.#unsent.push(entry);
    return entry;
  }

  buildHello(token: string, location?: number): string {
    const hello = {
      token,
      session: this.#id,
      ack_seq: this.#ackSeq,
      durable_epoch: this.#durableEpoch,
      resume: this.#resume,
      expired_resume: this.#expiredResume,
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

  /** Returns the frames that may be sent now. */
  takeFrames(): string[] {
    if (this.#generation === undefined) return [];
    const frames = [...this.subscriptions.takeFrames(this.#generation), ...this.#takeActions()];
    if (this.#isInputDue && this.#inputJson !== undefined) {
      const numbers = `"generation":${this.#generation},"number":${this.#inputNumber}`;
      frames.push(`{"type":"input",${numbers},"input":${this.#inputJson}}`);
    }
    this.#isInputDue = false;
    return frames;
  }

  #takeActions(): string[] {
    return this.#unsent.splice(0, MAX_SENT_ACTIONS - this.#sent.length).map((action) => {
      action.earliestEpoch = this.#earliestEpoch;
      action.wasSent = true;
      const seq = this.#ackSeq + this.#sent.push(action);
      const numbers = `"generation":${this.#generation},"seq":${seq},"ack_seq":${this.#ackSeq}`;
      return `{"type":"action",${numbers},"action":${action.json}}`;
    });
  }

  handleSync(frame: Omit<Sync, "history_lost">): Sync {
    const { generation, next_seq, resume, restored, revoked_seq = Infinity } = frame;
    if (restored !== undefined) {
      this.#applyNotice(restored);
      this.#finishSent(
        restored,
        (seq, action) => seq >= revoked_seq || action.earliestEpoch > restored,
      );
      this.#earliestEpoch = restored + 1;
    }
    const missing = this.#sent.splice(next_seq - this.#ackSeq - 1);
    const lost = missing.filter((action) => !action.isFinished);
    if (lost.length < missing.length) this.#applyNotice(undefined);
    const history_lost = this.#isHistoryLost;
    this.#isHistoryLost = false;
    // Without a rollback, a move or a patch only overtook these actions, which never started.
    const isPatch = frame.lossless && (this.#generation ?? this.#moveGeneration) === generation - 1;
    const isOvertaken = isPatch || this.#moveGeneration === generation;
    this.#moveGeneration = undefined;
    if (this.resubmitLost || isOvertaken) this.#unsent.unshift(...lost);
    else for (const action of lost) action.finish({ status: "lost" });
    this.#generation = generation;
    [this.#resume, this.#expiredResume] = [resume, undefined];
    this.subscriptions.handleSync();
    this.#isInputDue = true;
    this.#lastSync = { generation, next_seq, actor: frame.actor, resume };
    return { ...frame, history_lost };
  }

  /** Returns the notice of a lost history that the next `sync` would have carried. */
  takePendingNotice(): Sync | undefined {
    if (!this.#isHistoryLost || this.#lastSync === undefined) return undefined;
    this.#isHistoryLost = false;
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
    this.#durableEpoch = Math.max(this.#durableEpoch ?? 0, snapshot);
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
    if (isHistoryLost) this.#applyNotice(undefined);
    this.#finishSent(undefined, () => false);
    this.#id = generateSessionId();
    this.#expiredResume ??= this.#resume;
    this.#generation = this.#moveGeneration = this.#resume = undefined;
    // The cluster may now be in another history, whose epochs are lower.
    this.#earliestEpoch = 0;
  }

  /** Finishes every action: the sent ones as unknown, and the others as lost. */
  close(): void {
    this.restart();
    for (const action of this.#unsent.splice(0)) action.finish({ status: "lost" });
  }

  /** Applies the restore of snapshot `restored`, or a lost history if that is `undefined`. */
  #applyNotice(restored: number | undefined): void {
    this.#isHistoryLost ||= restored === undefined;
    this.#durableEpoch = this.#resume = this.#expiredResume = undefined;
    this.outcomes.addNotice(restored);
    // The world may have the first attempt of an action that waits for its resubmission.
    while (restored === undefined && this.#unsent[0]?.wasSent) {
      this.#unsent.shift()?.finish({ status: "unknown" });
    }
  }

  #finishSent(
    restored: number | undefined,
    isRevoked: (seq: number, action: Action) => boolean,
  ): void {
    for (const [index, action] of this.#sent.splice(0).entries()) {
      const status = isRevoked(this.#ackSeq + 1 + index, action) ? "revoked" : "unknown";
      action.finish({ status }, restored);
    }
    this.#ackSeq = 0;
    // The next session has no record of the input, and would run it again.
    this.#inputJson = undefined;
  }
}

/** `crypto.randomUUID` is missing on pages that are served over plain HTTP. */
function generateSessionId(): string {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}
