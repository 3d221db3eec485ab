/**
 * Follows each of the player's offers to its end. `trade_remind` tells whether one is still open, and
 * repeats the event that a bot may have missed. The item's location then tells how it has ended.
 */

import { addOutcomeHandler, addRow, trackAction } from "./history.js";

/** The offers whose end is not saved. */
const offers = new Set();
let storageKey;

function storeOffers() {
  const terms = [...offers].map(({ id, item, summary }) => ({ id, item, summary }));
  sessionStorage.setItem(storageKey, JSON.stringify(terms));
}

/** Resumes the offers from before a reload. Only those that are still open get a row. */
export function loadOffers(actor) {
  storageKey = `${location.pathname}offers-${actor}`;
  for (const offer of JSON.parse(sessionStorage.getItem(storageKey)) ?? []) offers.add(offer);
}

export async function recordOffer(handle, summary, item) {
  const [row, show] = addRow(summary);
  const offer = { item, summary, row, show, wasOpen: true };
  trackAction(handle, row, (state, detail) => {
    if (state === "saved") return;
    offer.isVoid = state !== "sent" && state !== "provisional";
    show(state, detail);
  });
  offer.id = (await handle.result)?.value?.offer;
  if (offer.id) offers.add(offer);
  storeOffers();
}

/** In a restored world, an offer's item may have moved on since the offer ended. */
export function invalidateOpenOffers() {
  for (const offer of offers) offer.wasOpen = false;
}

/** Submits an `inspect` behind a check of each offer, and returns its handle. */
export function inspectWithOffers(client) {
  const reminders = [...offers].map((offer) => [offer, client.submit({ kind: "trade_remind", offer: offer.id })]);
  const inspection = client.submit({ kind: "inspect" });
  for (const [offer, reminder] of reminders) updateOffer(offer, reminder, inspection);
  return inspection;
}

async function updateOffer(offer, reminder, inspection) {
  const [check, inventory] = await Promise.all([reminder.result, inspection.result]);
  if (offer.isVoid) return offers.delete(offer);
  // The end may have been saved while this check was under way.
  if (offer.isEndPending || !offers.has(offer) || !inventory?.ok) return;
  if (check?.ok) {
    if (!offer.row) [offer.row, offer.show] = addRow(offer.summary);
    offer.wasOpen = true;
    offer.show("open", "waiting for the other character");
  } else if (check?.error.code === "offer_not_found") {
    if (offer.row) recordEnd(offer, inventory.value, inspection);
    else offers.delete(offer);
  }
}

function describeEnd({ wasOpen, item }, { items, escrow }) {
  if (!wasOpen) return ["unknown", "it has ended in the restored world"];
  const isReturned = items.includes(item) || escrow.items.includes(item);
  return isReturned ? ["expired", "not accepted; the item is back"] : ["saved", "accepted"];
}

/** The end is saved while the `inspection` that showed it is durable. */
async function recordEnd(offer, inventory, inspection) {
  const [state, detail] = describeEnd(offer, inventory);
  offer.show("provisional", detail);
  offer.isEndPending = true;
  const { status } = await inspection.outcome;
  offer.isEndPending = false;
  if (status !== "durable" || offer.isVoid) return;
  offers.delete(offer);
  storeOffers();
  offer.show(state, detail);
  addOutcomeHandler(offer.row, inspection, ({ outcome }) => {
    if (outcome.status === "durable" || offer.isVoid) return;
    offer.show("provisional", "the world was restored");
    offer.wasOpen = false;
    offers.add(offer);
    storeOffers();
  });
}
