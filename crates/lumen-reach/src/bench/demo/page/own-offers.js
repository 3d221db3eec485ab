/**
 * Follows each of the player's offers to its end, which only `trade_status` tells. `trade_remind`
 * repeats the event that a bot may have missed.
 */

import { addRow, trackAction } from "./history.js";

/** The offers that have an id. Those with `isFinished` have a saved end, or were undone. */
const offers = new Set();
let storageKey;
let restoreCount = 0;

function storeOffers() {
  const terms = [...offers].filter((offer) => !offer.isFinished).map(({ id, summary }) => ({ id, summary }));
  sessionStorage.setItem(storageKey, JSON.stringify(terms));
}

function createOffer(summary) {
  const [row, show] = addRow(summary);
  return { summary, row, show };
}

/** Resumes the offers from before a reload. */
export function loadOffers(actor) {
  storageKey = `${location.pathname}offers-${actor}`;
  for (const { id, summary } of JSON.parse(sessionStorage.getItem(storageKey)) ?? []) {
    const offer = { ...createOffer(summary), id };
    offer.show("sent", "waiting for a result");
    offers.add(offer);
  }
}

export async function recordOffer(handle, summary) {
  const offer = createOffer(summary);
  trackAction(handle, offer.row, (state, detail) => {
    if (state === "lost" || state === "revoked") offer.undoing = [state, detail];
    if (state !== "saved") offer.show(state, detail);
  });
  offer.id = (await handle.result)?.value?.offer;
  if (offer.id) offers.add(offer);
  storeOffers();
}

/** A restore can undo an offer or its end, and can bring back either. */
export function recheckOffers() {
  restoreCount++;
  for (const offer of offers) {
    if (offer.isFinished && !offer.undoing) offer.show("provisional", "the world may have been restored");
    offer.isFinished = false;
  }
  storeOffers();
}

/** Starts a check of each unfinished offer. */
export function checkOffers(client) {
  for (const offer of offers) {
    if (!offer.isFinished && !offer.isEndPending) updateOffer(client, offer);
    else if (!offer.row.isConnected) offers.delete(offer);
  }
}

async function updateOffer(client, offer) {
  const initialRestoreCount = restoreCount;
  const isCurrent = () => restoreCount === initialRestoreCount && !offer.isFinished;
  client.submit({ kind: "trade_remind", offer: offer.id });
  const check = client.submit({ kind: "trade_status", offer: offer.id });
  const { value: status, error } = (await check.result) ?? {};
  if (!isCurrent()) return;
  if (error?.code === "offer_not_found") return finishOffer(offer, offer.undoing ?? ["revoked", "the offer was undone"]);
  if (!status) return;
  if (status.is_open) return offer.show("open", "waiting for the other character");

  // The end is saved once the check that has shown it is durable.
  const [state, detail] = status.is_accepted ? ["saved", "accepted"] : ["expired", "not accepted; the item is back"];
  offer.show("provisional", detail);
  offer.isEndPending = true;
  const outcome = await check.outcome;
  offer.isEndPending = false;
  if (outcome.status !== "durable" || !isCurrent()) return;
  offer.undoing = undefined;
  finishOffer(offer, [state, detail]);
}

function finishOffer(offer, [state, detail]) {
  offer.isFinished = true;
  offer.show(state, detail);
  storeOffers();
}
