// Polls /api/overview. The page keeps the leader's last answer, and marks it with its age once it is stale.

import { addRates, renderFigures } from "./figures.js";
import { createElement, formatCount, getElement } from "./format.js";
import { classifyState, renderNodes } from "./health.js";
import { renderMap, showAreaDetails } from "./map.js";
import { sendRequest } from "./session.js";
import { renderTables } from "./tables.js";

const POLL_PERIOD_MS = 1000;
const HEADER_PERIOD_MS = 200;
/** An answer of this age is stale, even while the next request is still open. */
const MAX_AGE_MS = 2500;
/** How long the kill button stays disabled, so that a double click kills one server. */
const KILL_DELAY_MS = 3000;
/** How long the page shows a rollback, or the result of a kill. */
const NOTICE_DURATION_MS = 10_000;

/** The leader's last answer, with its rates and the time of its arrival. */
let view = null;
/** The state's name, severity and cause, unless the last request brought an answer of the leader. */
let failure = ["connecting", "warning"];
let shownProblems = "";
let killResultTimer;
/** When the newest rollback first appeared. A rollback usually ends between two polls. */
let rollbackTime = -Infinity;

function renderHeader() {
  const ageMs = view ? performance.now() - view.time : 0;
  const staleness = failure ?? (ageMs > MAX_AGE_MS ? ["no answer", "bad", "This manager or the leader does not answer."] : null);
  const [state, severity, cause] = staleness ?? classifyState(view);
  const age = view && staleness ? `${Math.round(ageMs / 1000)} s old` : "";
  const badge = getElement("state");
  const hasRolledBack = severity === "good" && performance.now() - rollbackTime < NOTICE_DURATION_MS;
  if (badge.textContent !== state) badge.textContent = state;
  badge.className = hasRolledBack ? "warning" : severity;
  getElement("summary").textContent = !view ? "" : age ? `The values below are ${age}.`
    : `generation ${view.status.generation} · snapshot ${view.status.newest_complete_snapshot} · ${formatCount(view.completed_snapshot_count)} completed`;
  Object.assign(document.querySelector("main"), { hidden: !view, className: age ? "stale" : "" });
  for (const element of document.querySelectorAll(".age")) element.textContent = age;

  // Replacing an unchanged list would clear the user's text selection.
  const rollback = hasRolledBack && `The world has just rolled back, and runs generation ${view.status.generation}.`;
  const warnings = staleness ? [] : view.status.warnings.concat(view.status.zone_loss?.shortages ?? []);
  const problems = [cause, rollback, ...warnings].filter(Boolean);
  if (problems.join() === shownProblems) return;
  shownProblems = problems.join();
  getElement("problems").replaceChildren(...problems.map((problem) => createElement("li", {}, problem)));
}

function renderManagers({ status }) {
  const managers = status.nodes.filter((node) => node.role === "manager" && node.url !== location.origin);
  const links = managers.map(({ name, url }) => createElement("a", { href: url }, `${name} (${new URL(url).host})`));
  const list = createElement("nav", { id: "managers" }, "Other managers:", ...links);
  if (!list.isEqualNode(getElement("managers"))) getElement("managers").replaceWith(list);
}

function showOverview(overview) {
  renderManagers(overview);
  renderNodes(overview);
  getElement("kill").hidden = !overview.is_demo;
  failure = overview.has_leader ? null : ["no leader", "bad", overview.status.reason];
  if (failure) return;
  const time = performance.now();
  if (view && overview.rollbacks.at(-1)?.generation > (view.rollbacks.at(-1)?.generation ?? 0)) rollbackTime = time;
  view = { ...addRates(overview, view), time, lastIdleTime: overview.is_idle ? time : view?.lastIdleTime };
  // The map needs its size, so this shows the page first.
  renderHeader();
  for (const render of [renderFigures, renderMap, renderTables]) render(view);
}

async function refreshPage() {
  let needsLogin = false;
  try {
    showOverview(await (await sendRequest("api/overview")).json());
  } catch (error) {
    needsLogin = error.status === 401;
    failure = needsLogin
      ? ["signed out", "warning", sessionStorage.token && "The admin token is not valid."]
      : ["unreachable", "bad", `This manager does not answer (${error.message}). Try another one.`];
  }
  if (needsLogin) view = null;
  getElement("login").hidden = !needsLogin;
  renderHeader();
}

async function killServer({ target: button }) {
  const servers = view?.status.nodes.filter((node) => node.responsive && node.shard_count > 0) ?? [];
  const name = servers[Math.floor(Math.random() * servers.length)]?.name;
  button.disabled = true;
  const request = name ? sendRequest(`api/servers/${name}/kill`, "POST") : Promise.reject(new Error("none is running"));
  getElement("kill-result").textContent = await request.then(() => `Killed ${name}.`, (error) => `Cannot kill a server: ${error.message}`);
  setTimeout(() => (button.disabled = false), KILL_DELAY_MS);
  clearTimeout(killResultTimer);
  killResultTimer = setTimeout(() => (getElement("kill-result").textContent = ""), NOTICE_DURATION_MS);
}

getElement("kill").addEventListener("click", killServer);
getElement("map-mode").addEventListener("change", () => renderMap(view));
for (const type of ["pointermove", "pointerdown"]) getElement("map").addEventListener(type, showAreaDetails);

setInterval(renderHeader, HEADER_PERIOD_MS);
for (;;) {
  await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_PERIOD_MS));
}
