/** Shows each action's way from sent, through provisional, to saved or lost. */

const MAX_STEP_COUNT = 40;
const MAX_ROW_COUNT = 100;

/** For each offer whose end is not saved, the function that takes each `inspect`. */
const offerTrackers = new Set();

/** For each element of an action that has an outcome, the function that takes a restore's snapshot. */
const restoreHandlers = new WeakMap();

export function createElement(tag, properties) {
  return Object.assign(document.createElement(tag), properties);
}

/**
 * Calls `show(state, detail)` at each stage of the SDK's action `handle`, and after a restore that undoes
 * it. `handleSurvival` takes the snapshot of any other restore, as long as `element` is on the page.
 */
async function trackAction(handle, element, show, handleSurvival) {
  const startMs = performance.now();
  const formatElapsed = () => `${Math.round(performance.now() - startMs)} ms`;
  show("sent", "waiting for a result");
  const result = await handle.result;
  const latency = `result in ${formatElapsed()}`;
  if (result) show("provisional", result.error?.message ?? latency);
  const outcome = await handle.outcome;
  if (outcome.status === "durable") {
    const { error, epoch } = outcome.result;
    show(
      error ? "failed" : "saved",
      error?.message ?? `${latency}, snapshot ${epoch} in ${formatElapsed()}`,
    );
  } else {
    show(outcome.status, outcome.status === "unknown" ? "the session ended" : "it had no effect");
  }
  // A later restore can also undo the one that revoked the action.
  const showUnknown = () => show("unknown", "the world was restored");
  restoreHandlers.set(element, (restored) => {
    if (outcome.status !== "durable") return outcome.status === "revoked" && showUnknown();
    if (outcome.result.epoch <= restored) return handleSurvival?.(restored);
    if (outcome.result.start_epoch > restored) show("revoked", `the world was restored to snapshot ${restored}`);
    else showUnknown();
    restoreHandlers.set(element, showUnknown);
  });
}

/** Revises the actions that have an outcome. Without `restored`, the world may lack any of them. */
export function recordRestore(restored) {
  for (const element of document.querySelectorAll("#log li, #steps li")) restoreHandlers.get(element)?.(restored);
}

export function recordStep(handle) {
  const list = document.getElementById("steps");
  const cell = list.appendChild(createElement("li"));
  if (list.childElementCount > MAX_STEP_COUNT) list.firstElementChild.remove();
  trackAction(handle, cell, (state) => (cell.dataset.state = cell.title = state));
}

/** Returns the row, and its `show(state, detail)`. */
function addRow(summary) {
  const list = document.getElementById("log");
  const row = createElement("li");
  row.append(createElement("span", { className: "summary", textContent: summary }));
  const detail = row.appendChild(createElement("span", { className: "detail" }));
  list.prepend(row);
  list.children[MAX_ROW_COUNT]?.remove();
  const show = (state, text) => {
    row.dataset.state = state;
    detail.textContent = text;
  };
  return [row, show];
}

export function recordAction(handle, summary) {
  trackAction(handle, ...addRow(summary));
}

/**
 * Follows the offer of `item` to its end. The action only moves the item into escrow, so the
 * player's inventory tells whether the offer is open, has expired, or was accepted.
 */
export async function recordOffer(handle, summary, item) {
  const [row, show] = addRow(summary);
  let isEndPending = false;
  /** The epoch of the durable `inspect` that showed the offer's end. */
  let endEpoch;
  const trackOffer = async ({ items, escrow }, inspection) => {
    if (isEndPending) return;
    if (escrow.items.includes(item)) return show("open", "waiting for the other character");
    const [state, detail] = items.includes(item)
      ? ["expired", "not accepted; the item is back"]
      : ["saved", "accepted"];
    show("provisional", detail);
    isEndPending = true;
    const { status, result } = await inspection.outcome;
    isEndPending = false;
    if (status !== "durable" || !offerTrackers.delete(trackOffer)) return;
    endEpoch = result.epoch;
    show(state, detail);
  };
  const reopenOffer = (restored) => {
    if (!(endEpoch > restored)) return;
    show("provisional", `the world was restored to snapshot ${restored}`);
    offerTrackers.add(trackOffer);
  };
  const showAction = (state, detail) => {
    if (state === "saved") return;
    offerTrackers.delete(trackOffer);
    show(state, detail);
  };
  trackAction(handle, row, showAction, reopenOffer);
  if ((await handle.result)?.ok) offerTrackers.add(trackOffer);
}

/** Takes the value of an `inspect` action, and its handle. */
export function recordInventory(inventory, inspection) {
  for (const trackOffer of offerTrackers) trackOffer(inventory, inspection);
}
