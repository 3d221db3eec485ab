// Shows the holdings and the transfers of the object that the URL names.

import { createElement, formatCount, formatDateTime, getElement } from "./format.js";
import { sendRequest } from "./session.js";

const PAGE_ROW_COUNT = 1000;
const RETRY_DELAY_MS = 2000;
const TOO_MANY_RECORDS_STATUS = 422;

const parameters = new URLSearchParams(location.search);
const [id, since] = [parameters.get("id") ?? "", parameters.get("since") ?? "24h"];
let retryTimer;

const createLink = (object) => createElement("a", { href: `?${new URLSearchParams({ id: object, since })}` }, object);
const formatSigned = (amount) => (amount > 0 ? "+" : "") + amount.toLocaleString("en");

/** Keeps the amounts that a `Number` would round. */
function parseReport(text) {
  const isInexact = (value) => typeof value === "number" && !Number.isSafeInteger(value);
  return JSON.parse(text, (_, value, context) => (isInexact(value) && context ? BigInt(context.source) : value));
}

function formatAssets({ gold, currencies = {}, items }, formatAmount = formatSigned) {
  const amounts = Object.entries(currencies).map(([currency, amount]) => `${formatAmount(amount)} of currency ${currency}`);
  return [gold ? [`${formatAmount(gold)} gold`] : [], amounts, items.map((item) => `item ${item}`)].flat().join(", ");
}

function formatCause(cause) {
  if (!cause) return [];
  const sequence = cause.seq === undefined ? "" : `, session ${cause.session}, seq ${cause.seq}`;
  return cause.actor ? [`${cause.kind} of `, createLink(cause.actor), sequence] : [cause.kind];
}

function createRow(record) {
  const detail = record.via ?? (record.reason === null ? "" : `reason ${record.reason}`);
  const cells = [
    [formatDateTime(record.unix_time_ms)], [record.epoch], [`${record.kind} ${detail}`],
    record.counterparty ? [createLink(record.counterparty)] : [], [formatAssets(record)], [record.handler ?? ""],
    formatCause(record.cause), [record.revoked ? "revoked by a restore" : record.note ?? ""],
  ];
  return createElement("tr", { className: record.revoked ? "revoked" : "" }, ...cells.map((cell) => createElement("td", {}, ...cell)));
}

/** The assets of `object` include its escrow, which it cannot spend. */
function listHoldings(object) {
  const pockets = Object.entries(object.escrow ?? {});
  const formatAvailable = (getAmount) =>
    pockets.reduce((amount, [, pocket]) => amount - BigInt(getAmount(pocket) ?? 0), BigInt(getAmount(object))).toLocaleString("en");
  const currencies = Object.keys(object.currencies ?? {}).map((currency) => [`Currency ${currency}`, formatAvailable((it) => it.currencies?.[currency])]);
  const escrowItems = new Set(pockets.flatMap(([, pocket]) => pocket.items));
  return [
    ["Kind", object.kind], ["Location", `shard ${object.shard} on ${object.server}`], ["Gold", formatAvailable((it) => it.gold)],
    ...currencies, ["Items", object.items.filter((item) => !escrowItems.has(item)).join(", ") || "none"],
    ...pockets.map(([key, pocket]) => [`Escrow ${key}`, formatAssets(pocket, (amount) => amount.toLocaleString("en"))]),
  ];
}

function showProblems(problems) {
  getElement("problems").replaceChildren(...problems.map((problem) => createElement("li", {}, problem)));
}

/** Appends the next `PAGE_ROW_COUNT` of `records`, newest first. */
function showOlderRecords(records, note) {
  const list = getElement("transfers");
  list.append(...records.slice(0, records.length - list.childElementCount).slice(-PAGE_ROW_COUNT).reverse().map(createRow));
  const hasOlder = records.length > list.childElementCount;
  const limit = hasOlder ? `the newest ${formatCount(list.childElementCount)} of ` : "";
  getElement("count").textContent = `${limit}${formatCount(records.length)} since ${since}. ${note}`;
  Object.assign(getElement("older"), { hidden: !hasOlder, onclick: () => showOlderRecords(records, note) });
}

function showReport({ snapshot, object, records, gaps, comparison_note }) {
  getElement("title").textContent = `Object ${id} ${object ? "in" : "is not in"} snapshot ${snapshot}`;
  const terms = (object ? listHoldings(object) : []).flatMap(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)]);
  getElement("holdings").replaceChildren(...terms);
  getElement("transfers").replaceChildren();
  showOlderRecords(records, comparison_note);
  showProblems(gaps.map((gap) =>
    `The records of epochs ${gap.first_epoch} to ${gap.last_epoch} ${gap.expired ? "have expired" : "are unavailable"}, for ${gap.shards.length} shards.`));
  document.querySelector("main").hidden = false;
}

async function fetchReport(period) {
  const response = await sendRequest(`api/objects/${encodeURIComponent(id)}?${new URLSearchParams({ since: period })}`);
  return parseReport(await response.text());
}

/** Shows only the holdings if the period has too many records. */
async function loadReport() {
  try {
    showReport(await fetchReport(since));
  } catch (error) {
    if (error.status !== TOO_MANY_RECORDS_STATUS) throw error;
    showReport({ ...await fetchReport("0s"), records: [] });
    getElement("count").textContent = `too many since ${since}.`;
    showProblems([error.message]);
  }
}

async function refreshPage() {
  let needsLogin = false;
  clearTimeout(retryTimer);
  try {
    await loadReport();
  } catch (error) {
    needsLogin = error.status === 401;
    if (needsLogin) {
      showProblems(sessionStorage.token ? ["The admin token is not valid."] : []);
    } else if (error.status < 500) {
      showProblems([error.message]);
    } else {
      showProblems([`The cluster does not answer (${error.message}). Trying again.`]);
      retryTimer = setTimeout(refreshPage, RETRY_DELAY_MS);
    }
  }
  getElement("login").hidden = !needsLogin;
}

const fields = getElement("search").elements;
[fields.id.value, fields.since.value] = [id, since];
getElement("login").addEventListener("submit", refreshPage);
if (id) {
  showProblems([`Loading object ${id}.`]);
  await refreshPage();
}
