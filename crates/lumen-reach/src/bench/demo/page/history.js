/** Shows each action's way from sent, through provisional, to saved or lost. */

const MAX_ROW_COUNT = 100;

/** For each element, the id of each action of this session that it shows, and the handler of its events. */
let outcomeHandlers = new WeakMap();
/** For each element, its `show(state, detail)`. */
const stateSetters = new WeakMap();

const listElements = () => document.querySelectorAll("#log li");

export function createElement(tag, properties) {
  return Object.assign(document.createElement(tag), properties);
}

/** Passes the outcome events of `handle` to `handler`, as long as `element` is on the page. */
function addOutcomeHandler(element, handle, handler) {
  outcomeHandlers.set(element, new Map(outcomeHandlers.get(element)).set(handle.id, handler));
}

export function recordOutcome(event) {
  for (const element of listElements()) outcomeHandlers.get(element)?.get(event.action_id)?.(event);
}

/** Calls `show(state, detail)` at each stage of the SDK's action `handle`. */
export async function trackAction(handle, element, show) {
  const startMs = performance.now();
  const formatElapsed = () => `${Math.round(performance.now() - startMs)} ms`;
  let latency;
  stateSetters.set(element, show);
  show("sent", "waiting for a result");
  addOutcomeHandler(element, handle, ({ outcome: { status, result }, restored }) => {
    latency ??= `result in ${formatElapsed()}`;
    if (result?.error) show("failed", result.error.message);
    else if (result) show("saved", `${latency}, snapshot ${result.epoch} in ${formatElapsed()}`);
    else if (restored !== undefined) show(status, "the world was restored");
    else show(status, status === "unknown" ? "it may have had no effect" : "it had no effect");
  });
  const result = await handle.result;
  if (!result || latency) return;
  latency = `result in ${formatElapsed()}`;
  show("provisional", result.error?.message ?? latency);
}

/** The next client numbers its actions from 0 again. */
export function recordSessionEnd() {
  outcomeHandlers = new WeakMap();
}

/** No client revises the outcomes of an ended session, so a restore makes them unknown. */
export function invalidateEndedSessions() {
  for (const element of listElements()) {
    if (outcomeHandlers.has(element) || element.dataset.state === "lost") continue;
    stateSetters.get(element)("unknown", "the world may have been restored");
  }
}

/** Returns the row, and its `show(state, detail)`. */
export function addRow(summary) {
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
  stateSetters.set(row, show);
  return [row, show];
}

export function recordAction(handle, summary) {
  trackAction(handle, ...addRow(summary));
}
