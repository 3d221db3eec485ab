/** Outcomes, their ordered stream, and the rule by which a notice revises them. */
function summarizeOutcome(outcome) {
    if (outcome.status !== "durable")
        return outcome.status;
    return { start_epoch: outcome.result.start_epoch, epoch: outcome.result.epoch };
}
/** Returns the revision of an outcome, or `undefined` if it is unchanged. */
function applyNotice(summary, restored) {
    if (summary === "unknown")
        return undefined;
    // A revoked action becomes unknown, since a restore may undo an earlier one.
    if (summary === "revoked" || restored === undefined)
        return { status: "unknown" };
    if (summary === "lost" || summary.epoch <= restored)
        return undefined;
    return { status: summary.start_epoch > restored ? "revoked" : "unknown" };
}
/** Turns a session's first outcomes and notices into calls of `onOutcome`. */
export class OutcomeLog {
    onOutcome;
    /** The snapshot of each restore, or `undefined` for a lost history. */
    #notices = [];
    /** By action id, in the order of the first outcomes. It stays empty without `onOutcome`. */
    #revisable = new Map();
    #events = [];
    #isDelivering = false;
    /** `onOutcome` must not throw. */
    constructor(onOutcome) {
        this.onOutcome = onOutcome;
    }
    get noticeCount() {
        return this.#notices.length;
    }
    addEvent(action_id, outcome, restored) {
        if (this.onOutcome === undefined)
            return;
        if (outcome.status !== "unknown")
            this.#revisable.set(action_id, summarizeOutcome(outcome));
        else
            this.#revisable.delete(action_id);
        this.#events.push({ action_id, outcome, restored });
    }
    /** Applies the restore of snapshot `restored`, or a lost history if that is `undefined`. */
    addNotice(restored) {
        this.#notices.push(restored);
        for (const [actionId, summary] of this.#revisable) {
            const outcome = applyNotice(summary, restored);
            if (outcome)
                this.addEvent(actionId, outcome, restored);
        }
    }
    /** Returns the current state of an `outcome` that followed `noticeCount` notices. */
    reviseOutcome(outcome, noticeCount) {
        for (const restored of this.#notices.slice(noticeCount)) {
            outcome = applyNotice(summarizeOutcome(outcome), restored) ?? outcome;
        }
        return outcome;
    }
    forgetOutcomesBefore(actionId) {
        for (const id of this.#revisable.keys())
            if (id < actionId)
                this.#revisable.delete(id);
    }
    /** The events that `onOutcome` itself causes, as by closing the client, follow the queued ones. */
    deliverEvents() {
        if (this.#isDelivering)
            return;
        this.#isDelivering = true;
        for (const event of this.#events)
            this.onOutcome?.(event);
        this.#events = [];
        this.#isDelivering = false;
    }
}
