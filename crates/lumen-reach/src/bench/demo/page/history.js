/** Shows each action's way from sent, through provisional, to saved or lost. */

const MAX_STEP_COUNT = 40;
const MAX_ROW_COUNT = 100;

function createElement(tag, properties) {
  return Object.assign(document.createElement(tag), properties);
}

/** Calls `show(state, detail)` at each stage of the SDK's action `handle`. */
async function trackAction(handle, show) {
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
}

export function recordStep(handle) {
  const list = document.getElementById("steps");
  const cell = list.appendChild(createElement("li"));
  if (list.childElementCount > MAX_STEP_COUNT) list.firstElementChild.remove();
  trackAction(handle, (state) => (cell.dataset.state = cell.title = state));
}

export function recordAction(handle, summary) {
  const list = document.getElementById("log");
  const row = createElement("li");
  row.append(createElement("span", { className: "summary", textContent: summary }));
  const detail = row.appendChild(createElement("span", { className: "detail" }));
  list.prepend(row);
  list.children[MAX_ROW_COUNT]?.remove();
  trackAction(handle, (state, text) => {
    row.dataset.state = state;
    detail.textContent = text;
  });
}
