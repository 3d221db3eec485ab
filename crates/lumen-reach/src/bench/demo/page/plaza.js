/** Shows the world's chat, which is a topic, and its board of quotes, which is a subscription to rows. */

import { bindPress, updateButtons } from "./buttons.js";
import { createElement, recordAction } from "./history.js";

const PLAZA_ID = "0";
const MAX_LINE_COUNT = 100;
const MAX_QUOTE_COUNT = 3;

const getElement = (id) => document.getElementById(id);

/** Both subscriptions end with `client`. `showError` gets the message of any other end. */
export function joinPlaza(client, actor, showError) {
  const subscribe = (name, showChanges) => {
    const onChanges = (changes) => {
      if (!changes.error) showChanges(changes);
      else if (changes.error.code !== "closed") showError(changes.error.message);
    };
    return client.subscribe({ name, object: PLAZA_ID, onChanges });
  };
  const setQuote = (price, quantity, summary) => recordAction(client.submit({ kind: "set_quote", price, quantity }), summary);

  const createWithdrawButton = (price) => {
    const button = createElement("button", { textContent: `Withdraw ${price}` });
    bindPress(button, () => setQuote(Number(price), 0, `Withdraw the bid of ${price} gold`));
    return button;
  };

  subscribe("chat", showLines);
  const quotes = subscribe("quotes", () => {
    const rows = [...quotes.rows].sort(([a], [b]) => b - a);
    const createRow = ([price, { from }]) => createElement("li", { textContent: `${from}: ${price} gold` });
    getElement("quotes").replaceChildren(...rows.slice(0, MAX_QUOTE_COUNT).map(createRow));
    const ownBids = rows.filter(([, { from }]) => from === actor).map(([price]) => [price, price]);
    updateButtons(getElement("own-bids"), ownBids, createWithdrawButton);
    getElement("plaza").hidden = false;
  });

  bindPress(getElement("bid"), () => {
    const price = getElement("amount").valueAsNumber;
    if (getElement("amount").reportValidity()) setQuote(price, 1, `Bid ${price} gold for an item`);
  });
  getElement("chat-form").onsubmit = async (event) => {
    event.preventDefault();
    const handle = client.submit({ kind: "say", text: getElement("chat-text").value });
    event.target.reset();
    const result = await handle.result;
    if (!result?.ok) showError(result?.error.message ?? "Your chat line may not have been sent.");
  };
  client.closed.then(() => {
    getElement("plaza").hidden = true;
    // Each button uses this session.
    getElement("own-bids").replaceChildren();
  });
}

function showLines({ messages, has_gap }) {
  const list = getElement("chat");
  if (has_gap && list.lastElementChild?.className !== "hint") list.append(createElement("li", { className: "hint", textContent: "Some lines may be missing." }));
  list.append(...messages.map(({ from, text }) => createElement("li", { textContent: `${from}: ${text}` })));
  while (list.childElementCount > MAX_LINE_COUNT) list.firstElementChild.remove();
  list.scrollTop = list.scrollHeight;
}
