/**
 * Shows a button for each open offer to the player. An `OfferReceived` event can be lost, and none
 * announces an offer's end, so the buttons follow what the offering characters answer.
 */

import { createElement, recordAction } from "./history.js";

const STORAGE_KEY = "senders";
const MAX_SENDER_COUNT = 32;
/** A button can move under the pointer between the two presses of a double click. */
const MIN_ACCEPT_INTERVAL_MS = 500;

let lastAcceptMs = -Infinity;

const listSenders = () => JSON.parse(sessionStorage.getItem(STORAGE_KEY)) ?? [];

/** Remembers a character that made an offer, since it may leave the view. */
export function addSender(id) {
  const senders = [...new Set([id, ...listSenders()])].slice(0, MAX_SENDER_COUNT);
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify(senders));
}

export async function refreshOffers(client, visibleIds) {
  const listOffers = async (from) =>
    (await client.submit({ kind: "trade_list", from }).result)?.value?.offers ?? [];
  const senders = [...new Set([...listSenders(), ...visibleIds])];
  const offers = (await Promise.all(senders.map(listOffers))).flat();
  const newOffers = new Map(offers.map((offer) => [offer.offer, offer]));
  const list = document.getElementById("offers");
  for (const button of [...list.children]) {
    if (!newOffers.delete(button.value)) button.remove();
  }
  list.append(...[...newOffers.values()].map((offer) => createButton(client, offer)));
}

function createButton(client, { from, offer, give, take }) {
  const formatGoods = ({ gold, items }) =>
    [items.length && `${items.length} item`, gold && `${gold} gold`].filter(Boolean).join(" + ");
  const terms = `${formatGoods(give)} from ${from} for ${formatGoods(take)}`;
  const button = createElement("button", { textContent: `Accept ${terms}`, value: offer });
  button.onclick = ({ timeStamp }) => {
    if (timeStamp - lastAcceptMs < MIN_ACCEPT_INTERVAL_MS) return;
    lastAcceptMs = timeStamp;
    button.disabled = true;
    const handle = client.submit({ kind: "trade_accept", from, offer });
    // If the offer is still open, the next refresh adds a new button.
    handle.result.then(() => button.remove());
    recordAction(handle, `Take ${terms}`);
  };
  return button;
}
