/** Makes a button act once for each decision of the player, and on what it showed at that time. */

import { createElement } from "./history.js";

/** The longest time between the two presses of a double click or a double tap. */
const DOUBLE_PRESS_MS = 500;
/** How long the slot of a removed button stays empty, since a press may be on its way there. */
const VACANCY_MS = 3_000;

const lastPressTimes = new WeakMap();

/** Calls `handler` for each press of `button` that does not repeat a press in `group`. */
export function bindPress(button, handler, group = button) {
  button.onclick = ({ detail, timeStamp }) => {
    const isRepeat = detail > 1 || timeStamp - lastPressTimes.get(group) < DOUBLE_PRESS_MS;
    lastPressTimes.set(group, timeStamp);
    if (!isRepeat) handler();
  };
  // A held Enter key clicks with each repetition.
  button.onkeydown = (event) => {
    if (event.repeat && event.key === "Enter") event.preventDefault();
  };
}

/** Leaves the slot of `button` empty, so that no other button moves there. */
export function removeButton(button) {
  button.replaceWith(createElement("span", { vacancyEndMs: performance.now() + VACANCY_MS }));
}

/**
 * Makes `list` have one button for each [key, entry] of `entries`, without moving any.
 * `createButton(entry)` returns that of a new entry. All children of `list` have the same size.
 */
export function updateButtons(list, entries, createButton) {
  const newEntries = new Map(entries);
  for (const button of list.querySelectorAll("button")) {
    if (!newEntries.delete(button.value)) removeButton(button);
  }
  const freeSlots = [...list.children].filter((slot) => slot.vacancyEndMs < performance.now());
  if (freeSlots.length === list.childElementCount) freeSlots.splice(0).forEach((slot) => slot.remove());
  for (const [value, entry] of newEntries) {
    const button = Object.assign(createButton(entry), { value });
    if (freeSlots.length > 0) freeSlots.shift().replaceWith(button);
    else list.append(button);
  }
}
