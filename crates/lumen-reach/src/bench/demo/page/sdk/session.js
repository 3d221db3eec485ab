/** The client's side of the protocol, without I/O. */
/** The most actions sent ahead of the acknowledgement: half the gateway's limit. */
const MAX_SENT_ACTIONS = 8_192;
const MAX_UNFINISHED_ACTIONS = 16_384;
const MAX_INPUT_BYTES = 4 << 10;
/** A promise keeps its value. Each wait for this one gets the value that `revise` returns then. */
class RevisedPromise extends Promise {
    revise;
    static [Symbol.species] = Promise;
    constructor(first, revise) {
        super((resolve) => resolve(first));
        this.revise = revise;
    }
    then(onFulfilled, onRejected) {
        return super.then(this.revise).then(onFulfilled, onRejected);
    }
}
class Action {
    id;
    json;
    outcomes;
    /** The action cannot have started in an earlier epoch. */
    earliestEpoch = 0;
    wasSent = false;
    provisional;
    resolveResult;
    #resolveOutcome;
    result;
    outcome;
    /** How many notices preceded `firstOutcome`. */
    #noticeCount = 0;
    #firstOutcome;
    constructor(id, json, outcomes) {
        this.id = id;
        this.json = json;
        this.outcomes = outcomes;
        const submissionNoticeCount = outcomes.noticeCount;
        const reviseOutcome = (outcome) => outcomes.reviseOutcome(outcome, this.#noticeCount);
        const result = new Promise((resolve) => (this.resolveResult = resolve));
        this.result = new RevisedPromise(result, (value) => {
            if (outcomes.noticeCount === submissionNoticeCount || !this.#firstOutcome)
                return value;
            return reviseOutcome(this.#firstOutcome).status === "durable" ? value : undefined;
        });
        const first = new Promise((resolve) => (this.#resolveOutcome = resolve));
        this.outcome = new RevisedPromise(first, reviseOutcome);
    }
    get isFinished() {
        return this.#firstOutcome !== undefined;
    }
    /** Only the first outcome counts. */
    finish(outcome, restored) {
        if (this.isFinished)
            return;
        this.#noticeCount = this.outcomes.noticeCount;
        this.#firstOutcome = outcome;
        this.resolveResult(undefined);
        this.#resolveOutcome(outcome);
        this.outcomes.addEvent(this.id, outcome, restored);
    }
}
/** Numbers one actor's actions and tracks each to its outcome, across connections. */
export class Session {
    resubmitLost;
    affinity;
    outcomes;
    subscriptions;
    #id = generateSessionId();
    #resume;
    /** The last `resume` of the evicted session, until the next `sync`. */
    #expiredResume;
    /** The generation of the last `sync`, while its connection is usable. */
    #generation;
    /** The generation in which a move started, until the next `sync`. */
    #moveGeneration;
    #ackSeq = 0;
    /** The highest `snapshot` of a `durable` frame since the last notice. */
    #durableEpoch;
    #nextActionId = 0;
    /** Whether the next `Sync` has to report a lost history. */
    #isHistoryLost = false;
    #lastSync;
    /** The lowest epoch that the cluster can be in, given the frames so far. */
    #earliestEpoch = 0;
    /** The actions from `ackSeq + 1` on. */
    #sent = [];
    #unsent = [];
    #inputNumber = 0;
    /** The newest input. It is sent again after each `sync`, and runs only if the world lacks it. */
    #inputJson;
    #isInputDue = false;
    constructor(resubmitLost, affinity, outcomes, subscriptions) {
        this.resubmitLost = resubmitLost;
        this.affinity = affinity;
        this.outcomes = outcomes;
        this.subscriptions = subscriptions;
    }
    setInput(input) {
        const json = JSON.stringify(input);
        if (new TextEncoder().encode(json).length > MAX_INPUT_BYTES) {
            throw new RangeError(`the input has over ${MAX_INPUT_BYTES} bytes`);
        }
        [this.#inputJson, this.#isInputDue] = [json, true];
        return ++this.#inputNumber;
    }
    submit(action) {
        if (this.#sent.length + this.#unsent.length >= MAX_UNFINISHED_ACTIONS) {
            throw new RangeError(`the session has ${MAX_UNFINISHED_ACTIONS} unfinished actions`);
        }
        const entry = new Action(this.#nextActionId, JSON.stringify(action), this.outcomes);
        this.#nextActionId += 1;
        this.#unsent.push(entry);
        return entry;
    }
    buildHello(token, location) {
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
    startMove(token, location) {
        [this.#moveGeneration, this.#generation] = [this.#generation, undefined];
        return this.buildHello(token, location);
    }
    /** Continues on the connection from before `startMove`. */
    cancelMove() {
        [this.#generation, this.#moveGeneration] = [this.#moveGeneration, undefined];
    }
    /** Returns the frames that may be sent now. */
    takeFrames() {
        if (this.#generation === undefined)
            return [];
        const frames = [...this.subscriptions.takeFrames(this.#generation), ...this.#takeActions()];
        if (this.#isInputDue && this.#inputJson !== undefined) {
            const numbers = `"generation":${this.#generation},"number":${this.#inputNumber}`;
            frames.push(`{"type":"input",${numbers},"input":${this.#inputJson}}`);
        }
        this.#isInputDue = false;
        return frames;
    }
    #takeActions() {
        return this.#unsent.splice(0, MAX_SENT_ACTIONS - this.#sent.length).map((action) => {
            action.earliestEpoch = this.#earliestEpoch;
            action.wasSent = true;
            const seq = this.#ackSeq + this.#sent.push(action);
            const numbers = `"generation":${this.#generation},"seq":${seq},"ack_seq":${this.#ackSeq}`;
            return `{"type":"action",${numbers},"action":${action.json}}`;
        });
    }
    handleSync(frame) {
        const { generation, next_seq, resume, restored, revoked_seq = Infinity } = frame;
        if (restored !== undefined) {
            this.#applyNotice(restored);
            this.#finishSent(restored, (seq, action) => seq >= revoked_seq || action.earliestEpoch > restored);
            this.#earliestEpoch = restored + 1;
        }
        const missing = this.#sent.splice(next_seq - this.#ackSeq - 1);
        const lost = missing.filter((action) => !action.isFinished);
        if (lost.length < missing.length)
            this.#applyNotice(undefined);
        const history_lost = this.#isHistoryLost;
        this.#isHistoryLost = false;
        // Without a rollback, a move or a patch only overtook these actions, which never started.
        const isPatch = frame.lossless && (this.#generation ?? this.#moveGeneration) === generation - 1;
        const isOvertaken = isPatch || this.#moveGeneration === generation;
        this.#moveGeneration = undefined;
        if (this.resubmitLost || isOvertaken)
            this.#unsent.unshift(...lost);
        else
            for (const action of lost)
                action.finish({ status: "lost" });
        this.#generation = generation;
        [this.#resume, this.#expiredResume] = [resume, undefined];
        this.subscriptions.handleSync();
        this.#isInputDue = true;
        this.#lastSync = { generation, next_seq, actor: frame.actor, resume };
        return { ...frame, history_lost };
    }
    /** Returns the notice of a lost history that the next `sync` would have carried. */
    takePendingNotice() {
        if (!this.#isHistoryLost || this.#lastSync === undefined)
            return undefined;
        this.#isHistoryLost = false;
        return { ...this.#lastSync, history_lost: true };
    }
    handleResult(seq, result) {
        this.#earliestEpoch = Math.max(this.#earliestEpoch, result.epoch);
        const action = this.#sent[seq - this.#ackSeq - 1];
        if (action === undefined)
            return;
        action.provisional = result;
        action.resolveResult(result);
    }
    handleDurable(snapshot, seqs) {
        this.#earliestEpoch = Math.max(this.#earliestEpoch, snapshot + 1);
        this.#durableEpoch = Math.max(this.#durableEpoch ?? 0, snapshot);
        for (const seq of seqs) {
            const action = this.#sent[seq - this.#ackSeq - 1];
            if (action?.provisional)
                action.finish({ status: "durable", result: action.provisional });
        }
        while (this.#sent[0]?.isFinished) {
            this.#sent.shift();
            this.#ackSeq += 1;
        }
    }
    /** Holds further actions back until the next `sync`. */
    handleDisconnect() {
        this.#generation = undefined;
    }
    /** Continues under a new id, because the cluster no longer knows the session. */
    restart(isHistoryLost = false) {
        if (isHistoryLost)
            this.#applyNotice(undefined);
        this.#finishSent(undefined, () => false);
        this.#id = generateSessionId();
        this.#expiredResume ??= this.#resume;
        this.#generation = this.#moveGeneration = this.#resume = undefined;
        // The cluster may now be in another history, whose epochs are lower.
        this.#earliestEpoch = 0;
    }
    /** Finishes every action: the sent ones as unknown, and the others as lost. */
    close() {
        this.restart();
        for (const action of this.#unsent.splice(0))
            action.finish({ status: "lost" });
    }
    /** Applies the restore of snapshot `restored`, or a lost history if that is `undefined`. */
    #applyNotice(restored) {
        this.#isHistoryLost ||= restored === undefined;
        this.#durableEpoch = this.#resume = this.#expiredResume = undefined;
        this.outcomes.addNotice(restored);
        // The world may have the first attempt of an action that waits for its resubmission.
        while (restored === undefined && this.#unsent[0]?.wasSent) {
            this.#unsent.shift()?.finish({ status: "unknown" });
        }
    }
    #finishSent(restored, isRevoked) {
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
function generateSessionId() {
    return crypto.getRandomValues(new Uint32Array(4)).join("-");
}
