/** Outcomes, their ordered stream, and the rule by which a notice revises them. */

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
  /** The action has no effect, unless the history is lost later. It is safe to submit it again. */
  | { status: "lost" }
  /** The world has gone back to a snapshot from before the action started, so it has no effect. */
  | { status: "revoked" }
  /** The action may have taken effect, at most once. */
  | { status: "unknown" };

/** An action's first outcome, or a revision of it. Its newest event is its current outcome. */
export interface OutcomeEvent {
  action_id: number;
  outcome: Outcome;
  /** The snapshot to which the world has gone back, if that caused this event. */
  restored: number | undefined;
}

/** What decides how a notice revises an outcome: the epochs of a durable result, or the status. */
type Summary = Pick<ActionResult, "start_epoch" | "epoch"> | "lost" | "revoked" | "unknown";

function summarizeOutcome(outcome: Outcome): Summary {
  if (outcome.status !== "durable") return outcome.status;
  return { start_epoch: outcome.result.start_epoch, epoch: outcome.result.epoch };
}

/** Returns the revision of an outcome, or `undefined` if it is unchanged. */
function applyNotice(summary: Summary, restored?: number): Outcome | undefined {
  if (summary === "unknown") return undefined;
  // A revoked action becomes unknown, since a restore may undo an earlier one.
  if (summary === "revoked" || restored === undefined) return { status: "unknown" };
  if (summary === "lost" || summary.epoch <= restored) return undefined;
  return { status: summary.start_epoch > restored ? "revoked" : "unknown" };
}

/** Turns a session's first outcomes and notices into calls of `onOutcome`. */
export class OutcomeLog {
  /** The snapshot of each restore, or `undefined` for a lost history. */
  readonly #notices: (number | undefined)[] = [];
  /** By action id, in the order of the first outcomes. It stays empty without `onOutcome`. */
  readonly #revisable = new Map<number, Summary>();
  #events: OutcomeEvent[] = [];
  #isDelivering = false;

  /** `onOutcome` must not throw. */
  constructor(private readonly onOutcome: ((event: OutcomeEvent) => void) | undefined) {}

  get noticeCount(): number {
    return this.#notices.length;
  }

  addEvent(action_id: number, outcome: Outcome, restored?: number): void {
    if (this.onOutcome === undefined) return;
    if (outcome.status !== "unknown") this.#revisable.set(action_id, summarizeOutcome(outcome));
    else this.#revisable.delete(action_id);
    this.#events.push({ action_id, outcome, restored });
  }

  /** Applies the restore of snapshot `restored`, or a lost history if that is `undefined`. */
  addNotice(restored: number | undefined): void {
    this.#notices.push(restored);
    for (const [actionId, summary] of this.#revisable) {
      const outcome = applyNotice(summary, restored);
      if (outcome) this.addEvent(actionId, outcome, restored);
    }
  }

  /** Returns the current state of an `outcome` that followed `noticeCount` notices. */
  reviseOutcome(outcome: Outcome, noticeCount: number): Outcome {
    for (const restored of this.#notices.slice(noticeCount)) {
      outcome = applyNotice(summarizeOutcome(outcome), restored) ?? outcome;
    }
    return outcome;
  }

  forgetOutcomesBefore(actionId: number): void {
    for (const id of this.#revisable.keys()) if (id < actionId) this.#revisable.delete(id);
  }

  /** The events that `onOutcome` itself causes, as by closing the client, follow the queued ones. */
  deliverEvents(): void {
    if (this.#isDelivering) return;
    this.#isDelivering = true;
    for (const event of this.#events) this.onOutcome?.(event);
    this.#events = [];
    this.#isDelivering = false;
  }
}
