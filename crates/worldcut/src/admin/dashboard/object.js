// Shows the holdings and the transfers of the object that the URL names.

import { createElement, formatCount, formatDateTime, getElement } from "./format.js";
import { sendRequest } from "./session.js";

const MAX_ROW_COUNT = 1000;

const parameters = new URLSearchParams(location.search);
const [id, since] = [parameters.get("id") ?? "", parameters.get("since") ?? "24h"];

const createLink = (object) => createElement("a", { href: `?${new URLSearchParams({ id: object, since })}` }, object);
const formatSigned = (amount) => (amount > 0 ? "+" : "") + amount.toLocaleString("en");

/** Keeps the amounts that a `Number` would round. */
function parseReport(text) {
  const isInexact = (value) => typeof value === "number" && !Number.isSafeInteger(value);
  return JSON.parse(text, (_, value, context) => (isInexact(value) && context ? BigInt(context.source) : value));
}

function formatAssets({ gold, currencies, items }) {
  const amounts = Object.entries(currencies).map(([currency, amount]) => `${formatSigned(amount)} of currency ${currency}`);
  return [gold ? [`${formatSigned(gold)} gold`] : [], amounts, items.map((item) => `item ${item}`)].flat().join(", ");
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

function listHoldings(object) {
  const currencies = Object.entries(object.currencies ?? {}).map(([currency, amount]) => [`Currency ${currency}`, amount.toLocaleString("en")]);
  return [
    ["Kind", object.kind], ["Location", `shard ${object.shard} on ${object.server}`], ["Gold", object.gold.toLocaleString("en")],
    ...currencies, ["Items", object.items.join(", ") || "none"],
  ];
}

function showProblems(problems) {
  getElement("problems").replaceChildren(...problems.map((problem) => createElement("li", {}, problem)));
}

function showReport({ snapshot, object, records, gaps, comparison_note }) {
  getElement("title").textContent = `Object ${id} ${object ? "in" : "is not in"} snapshot ${snapshot}`;
  const terms = (object ? listHoldings(object) : []).flatMap(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)]);
  getElement("holdings").replaceChildren(...terms);
  const limit = records.length > MAX_ROW_COUNT ? `the newest ${formatCount(MAX_ROW_COUNT)} of ` : "";
  getElement("count").textContent = `${limit}${formatCount(records.length)} since ${since}. ${comparison_note}`;
  getElement("transfers").replaceChildren(...records.slice(-MAX_ROW_COUNT).reverse().map(createRow));
  showProblems(gaps.map((gap) =>
    `The records of epochs ${gap.first_epoch} to ${gap.last_epoch} ${gap.expired ? "have expired" : "are unavailable"}, for ${gap.shards.length} shards.`));
  document.querySelector("main").hidden = false;
}

async function refreshPage() {
  let needsLogin = false;
  try {
    const response = await sendRequest(`api/objects/${encodeURIComponent(id)}?${new URLSearchParams({ since })}`);
    showReport(parseReport(await response.text()));
  } catch (error) {
    needsLogin = error.status === 401;
    showProblems(needsLogin && !sessionStorage.token ? [] : [error.message]);
  }
  getElement("login").hidden = !needsLogin;
}

const fields = getElement("search").elements;
[fields.id.value, fields.since.value] = [id, since];
getElement("login").addEventListener("submit", refreshPage);
if (id) await refreshPage();
