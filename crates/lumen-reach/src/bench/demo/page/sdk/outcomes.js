/** Outcomes, their ordered stream, and the rule by which a notice revises them. */
function getEpochs(outcome) {
    if (outcome.status !== "durable")
        return undefined;
    return { start_epoch: outcome.result.start_epoch, epoch: outcome.result.epoch };
}
function isRevisable({ status }) {
    return status === "durable" || status === "revoked";
}
/** Returns the revision of a revisable outcome, or `undefined` if it is unchanged. */
function applyNotice(epochs, restored) {
    // A revoked action has no `epochs`. It becomes unknown, since a restore may undo an earlier one.
    if (epochs === undefined || restored === undefined)
        return { status: "unknown" };
    if (epochs.epoch <= restored)
        return undefined;
    return { status: epochs.start_epoch > restored ? "revoked" : "unknown" };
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
        if (isRevisable(outcome))
            this.#revisable.set(action_id, getEpochs(outcome));
        else
            this.#revisable.delete(action_id);
        this.#events.push({ action_id, outcome, restored });
    }
    /** Applies the restore of snapshot `restored`, or a lost history if that is `undefined`. */
    addNotice(restored) {
        this.#notices.push(restored);
        for (const [actionId, epochs] of this.#revisable) {
            const outcome = applyNotice(epochs, restored);
            if (outcome)
                this.addEvent(actionId, outcome, restored);
        }
    }
    /** Returns the current state of an `outcome` that followed `noticeCount` notices. */
    reviseOutcome(outcome, noticeCount) {
        for (const restored of this.#notices.slice(noticeCount)) {
            if (isRevisable(outcome))
                outcome = applyNotice(getEpochs(outcome), restored) ?? outcome;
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
