/**
 * Sends the player's steps as inputs, and predicts those that no view accounts for yet. An input is
 * skipped if a later one overtakes it, so only one is in flight, and the next has all steps since.
 */

import { createElement } from "./history.js";

const MAX_CELL_COUNT = 40;
/** More predicted steps than this would only pile up while the world recovers. */
const MAX_PREDICTED_STEP_COUNT = 8;
/** A restore or an expired session drops an input, which no view then echoes. */
const ECHO_TIMEOUT_MS = 10_000;

const setState = (cell, state) => (cell.dataset.state = cell.title = state);

function sumOffsets(steps) {
  return steps.reduce((sum, { x, y }) => ({ x: sum.x + x, y: sum.y + y }), { x: 0, y: 0 });
}

/** The steps of one session. */
export class Steps {
  #unsent = [];
  /** The steps of the input in flight, which has the number `#inputNumber`. */
  #sent = [];
  #inputNumber;
  #echoTimer;

  constructor(client, scene) {
    Object.assign(this, { client, scene });
  }

  isFull() {
    return this.#sent.length + this.#unsent.length >= MAX_PREDICTED_STEP_COUNT;
  }

  addStep(x, y) {
    const list = document.getElementById("steps");
    const cell = list.appendChild(createElement("li"));
    if (list.childElementCount > MAX_CELL_COUNT) list.firstElementChild.remove();
    setState(cell, "predicted");
    this.#unsent.push({ x, y, cell });
    this.#sendSteps();
  }

  handleUpdate({ input, input_error }) {
    if (input >= this.#inputNumber) this.#finishInput(input_error ? "failed" : "confirmed");
  }

  close() {
    this.#sent.push(...this.#unsent.splice(0));
    this.#finishInput("unknown");
  }

  #finishInput(state) {
    clearTimeout(this.#echoTimer);
    this.#inputNumber = undefined;
    for (const { cell } of this.#sent.splice(0)) setState(cell, state);
    this.#sendSteps();
  }

  #sendSteps() {
    this.scene.predictedOffset = sumOffsets([...this.#sent, ...this.#unsent]);
    if (this.#sent.length > 0 || this.#unsent.length === 0) return;
    this.#sent = this.#unsent.splice(0);
    this.#inputNumber = this.client.sendInput({ kind: "move", ...sumOffsets(this.#sent), is_relative: true });
    this.#echoTimer = setTimeout(() => this.#finishInput("unknown"), ECHO_TIMEOUT_MS);
  }
}
