/**
 * Shows a button for each open offer to the player. An `OfferReceived` event can be lost, and none
 * announces an offer's end, so the buttons follow what the offering characters answer.
 */

import { bindPress, removeButton, updateButtons } from "./buttons.js";
import { createElement, recordAction } from "./history.js";

const STORAGE_KEY = "senders";
const MAX_SENDER_COUNT = 32;

const list = document.getElementById("offers");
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
  updateButtons(list, offers.map((offer) => [offer.offer, offer]), (offer) => createButton(client, offer));
}

function createButton(client, { from, offer, give, take }) {
  const formatGoods = ({ gold, items }) =>
    [items.length && `${items.length} item`, gold && `${gold} gold`].filter(Boolean).join(" + ");
  const terms = `${formatGoods(give)} from ${from} for ${formatGoods(take)}`;
  const button = createElement("button", { textContent: `Accept ${terms}` });
  const acceptOffer = () => {
    button.disabled = true;
    const handle = client.submit({ kind: "trade_accept", from, offer });
    // If the offer is still open, the next refresh adds a new button.
    handle.result.then(() => removeButton(button));
    recordAction(handle, `Take ${terms}`);
  };
  bindPress(button, acceptOffer, list);
  return button;
}
