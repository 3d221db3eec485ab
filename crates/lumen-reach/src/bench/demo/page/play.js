/** Logs in, and turns input into the reference game's actions and inputs. */

import { bindPress } from "./buttons.js";
import { invalidateEndedSessions, recordAction, recordOutcome, recordSessionEnd } from "./history.js";
import { callApi, logIn } from "./login.js";
import { addSender, refreshOffers } from "./offers.js";
import { checkOffers, loadOffers, recheckOffers, recordOffer } from "./own-offers.js";
import { joinPlaza } from "./plaza.js";
import { Scene } from "./scene.js";
import { Client } from "./sdk/client.js";
import { Steps } from "./steps.js";

const STEP_PERIOD_MS = 100;
const STEP_LENGTH = 2.5;
const GOLD_KEY = "0";
const MAX_QUEUED_TAP_COUNT = 20;
const POLL_PERIOD_MS = 400;
const NOTICE_DURATION_MS = 6_000;
/** Without a result of `inspect` for this long, the page says that its values are old. */
const STALENESS_DELAY_MS = 2_000;
const RETRY_DELAY_MS = 1_000;
const DIRECTIONS = {
  ArrowLeft: [-1, 0],
  ArrowRight: [1, 0],
  ArrowUp: [0, -1],
  ArrowDown: [0, 1],
};

const getElement = (id) => document.getElementById(id);
const setText = (id, text) => (getElement(id).textContent = text);
const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

const pressedKeys = new Set();
/** The key presses that have not caused a step yet. A tap can end between two steps. */
const tappedKeys = [];
let client, steps, scene, generation, noticeTimer, stalenessTimer, playerLocation, selectedId, targetId;
/** The page has reported every rollback up to this generation. */
let reportedGeneration;
/** What remains of the walk to the last click. */
let remainingOffset = { x: 0, y: 0 };
/** The ids of the player's items, in ascending order. */
let items = [];
/** The items of offers that `items` may not account for yet. */
const offeredItems = new Set();
let isDemoStopped = false;
/** `client` has started its session, and has not stopped. */
let hasSession = false;
/** The player's position when its zone was last requested. */
let locatedPosition;

function showNotice(text, isPermanent = false) {
  Object.assign(getElement("notice"), { textContent: text, hidden: false });
  clearTimeout(noticeTimer);
  if (isPermanent) return;
  noticeTimer = setTimeout(() => (getElement("notice").hidden = true), NOTICE_DURATION_MS);
}

/** Runs `task` again and again, never twice at a time, until the client stops. */
async function pollRepeatedly(task) {
  const { closed } = client;
  do await task().catch((error) => showNotice(error.message));
  while (!(await Promise.race([closed, sleep(POLL_PERIOD_MS)])));
}

async function refreshWorld() {
  scene.world = await (await callApi("GET", "world")).json();
  setText("snapshot", scene.world.snapshot.toLocaleString());
}

/** Also reports when `demo` stops and returns. The SDK reconnects by itself. */
async function pollWorld() {
  try {
    await refreshWorld();
    // A split or a merge also moves a character that stands still.
    locatedPosition = undefined;
    const { rollback_generation } = scene.world;
    if (isDemoStopped) showNotice("Reconnected. The world resumed from its last snapshot.");
    else if (rollback_generation > reportedGeneration) showNotice("The world rolled back to its last snapshot.");
    reportedGeneration = Math.max(reportedGeneration, rollback_generation);
    isDemoStopped = false;
  } catch (error) {
    // `fetch` reports a network failure as a TypeError.
    if (!(error instanceof TypeError)) throw error;
    isDemoStopped = true;
    showNotice("The demo has stopped. Run it again, and this page resumes your character.", true);
  }
}

function subscribeToAssets() {
  const subscribe = (name, showRows) => {
    const { rows } = client.subscribe({ name, onChanges: ({ error }) => error || showRows(rows) });
  };
  subscribe("balances", (rows) => setText("gold", (rows.get(GOLD_KEY) ?? 0).toLocaleString()));
  subscribe("items", (rows) => {
    items = [...rows.keys()].sort((a, b) => Number(BigInt(a) - BigInt(b)));
    for (const item of offeredItems) if (!rows.has(item)) offeredItems.delete(item);
    setText("items", items.length);
    setText("trade", items.length > 0 ? "Trade an item" : "Loot an item");
  });
}

/** A subscription is silent while nothing changes, so this also tests whether the world answers. */
async function refreshOwnOffers() {
  checkOffers(client);
  const inspection = client.submit({ kind: "inspect" });
  stalenessTimer ??= setTimeout(() => (getElement("staleness").hidden = false), STALENESS_DELAY_MS);
  const result = await inspection.result;
  if (!result?.ok) return;
  clearTimeout(stalenessTimer);
  [stalenessTimer, getElement("staleness").hidden] = [undefined, true];
}

/** Just past a border the position does not determine the zone, so the server is asked. */
async function refreshZone({ x, y }) {
  if (locatedPosition?.x === x && locatedPosition?.y === y) return;
  locatedPosition = { x, y };
  const result = await client.submit({ kind: "locate" }).result;
  if (result?.ok) playerLocation = result.value;
}

function showLocation() {
  if (!playerLocation) return;
  const { zone, shard } = playerLocation;
  const { server } = scene.world.zones[shard];
  const area = scene.space ? `dungeon ${scene.space.id}` : `zone ${zone}`;
  setText("location", `Character ${scene.playerId} is in ${area}, on server-${server}`);
  Object.assign(getElement("kill"), { textContent: `Kill server-${server}`, disabled: false });
  getElement("kill").value = server;
}

function enterWorld() {
  // In a new world, all four servers meet at the center of the map.
  const chooseStart = (size) => size / 2 - 6 - Math.random() * 8;
  const { x, y } = scene.world.size;
  return client.submit({ kind: "enter", x: chooseStart(x), y: chooseStart(y) });
}

function handleSync(sync) {
  // A new session does not learn of the restores since the previous one.
  const mayHaveMissedRestore = !hasSession && generation !== undefined && sync.generation !== generation;
  if (sync.history_lost || mayHaveMissedRestore || sync.restored !== undefined) {
    invalidateEndedSessions();
    recheckOffers();
    // `restored` is the last snapshot that both worlds share, which need not be the restored one.
    if (sync.restored !== undefined) showNotice(`The world was restored. Your actions after snapshot ${sync.restored} are undone.`);
  }
  if (generation === undefined || sync.restored !== undefined) reportedGeneration = sync.generation;
  offeredItems.clear();
  generation = sync.generation;
  setText("generation", generation);
  locatedPosition = undefined;
  // The game may have moved the character away while it had no connection.
  if (hasSession) enterWorld();
}

function handleUpdate(update) {
  const { objects, event } = update;
  steps?.handleUpdate(update);
  if (event?.name === "OfferReceived") addSender(event.value.from);
  if (!objects) return;
  scene.setView(objects);
  refreshZone(objects[0]).then(showLocation);
  updateTarget();
  Object.assign(getElement("dungeon"), { textContent: scene.space ? "Leave the dungeon" : "Enter a dungeon", disabled: false });
}

const getSelectionKey = () => `${location.pathname}selection-${scene.playerId}`;

/** A selection lasts until the player's next one, also across a reload. */
function selectTarget(id) {
  selectedId = id;
  // A monster's selection ends with the monster.
  if (id === undefined || scene.characters.get(id).isMonster) sessionStorage.removeItem(getSelectionKey());
  else sessionStorage.setItem(getSelectionKey(), id);
  updateTarget();
}

/** Only a character that the player has selected is a target. Without a selection, the nearest monster is. */
function updateTarget() {
  const selected = scene.characters.get(selectedId);
  if (!selected && sessionStorage.getItem(getSelectionKey()) === null) selectedId = undefined;
  const target = selectedId === undefined ? [...scene.characters.values()].find((it) => it.isMonster) : selected;
  targetId = target?.id;
  const name = `${target?.isMonster ? "Monster" : "Character"} ${targetId}`;
  setText("target", target ? name : selectedId ? `${selectedId} has left` : "Nobody is selected");
  getElement("actions").disabled = !target || target.isMonster || !hasSession;
  Object.assign(getElement("attack"), { hidden: !scene.space, disabled: !target?.isMonster || !hasSession });
}

function takeStep() {
  if (steps.isFull()) return;
  const keys = [...new Set([...pressedKeys, ...tappedKeys.splice(0, 1)])];
  if (keys.length > 0) {
    const sum = (axis) => keys.reduce((total, key) => total + DIRECTIONS[key][axis], 0);
    const scale = STEP_LENGTH / (Math.hypot(sum(0), sum(1)) || 1);
    remainingOffset = { x: sum(0) * scale, y: sum(1) * scale };
  }
  const distance = Math.hypot(remainingOffset.x, remainingOffset.y);
  if (distance === 0) return;
  const fraction = Math.min(1, STEP_LENGTH / distance);
  const [x, y] = [remainingOffset.x * fraction, remainingOffset.y * fraction];
  remainingOffset = { x: remainingOffset.x - x, y: remainingOffset.y - y };
  steps.addStep(x, y);
}

/** Passes the amount to `handler`, if it is valid. */
function bindAction(id, handler) {
  const input = getElement("amount");
  bindPress(getElement(id), () => input.reportValidity() && handler(input.valueAsNumber));
}

async function offerItem(gold) {
  if (items.length === 0) return recordAction(client.submit({ kind: "loot" }), "Loot an item to trade");
  const item = items.findLast((item) => !offeredItems.has(item));
  if (item === undefined) return showNotice("Each of your items is in an offer.");
  offeredItems.add(item);
  const handle = client.submit({ kind: "trade_offer", to: targetId, give: { items: [item] }, take: { gold } });
  recordOffer(handle, `Offer ${targetId} an item for ${gold} gold`);
  if (!(await handle.result)?.ok) offeredItems.delete(item);
}

function bindControls() {
  bindAction("pay", (amount) =>
    recordAction(client.submit({ kind: "pay", to: targetId, amount }), `Pay ${amount} gold to ${targetId}`));
  bindAction("steal", (amount) =>
    recordAction(client.submit({ kind: "steal", from: targetId, max_amount: amount }), `Steal up to ${amount} gold from ${targetId}`));
  bindAction("trade", offerItem);
  bindPress(getElement("dungeon"), () => {
    const [kind, summary] = scene.space ? ["leave_dungeon", "Leave the dungeon"] : ["enter_dungeon", "Enter a dungeon"];
    selectTarget(undefined);
    remainingOffset = { x: 0, y: 0 };
    recordAction(client.submit({ kind }), summary);
  });
  // A monster takes several attacks, so each press of a quick series counts.
  getElement("attack").onclick = () => recordAction(client.submit({ kind: "attack", monster: targetId }), `Attack ${targetId}`);
  bindPress(getElement("kill"), () =>
    callApi("POST", `servers/${getElement("kill").value}/kill`).catch((error) => showNotice(error.message)));
  getElement("scene").onclick = (event) => {
    if (!scene.getPlayer()) return;
    const position = scene.getEventPosition(event);
    const character = scene.findCharacterAt(position);
    if (!character) remainingOffset = scene.measureOffset(scene.predictPosition(scene.getPlayer()), position);
    else if (character.id !== scene.playerId) selectTarget(character.id);
  };
  onkeydown = (event) => {
    if (!(event.key in DIRECTIONS) || event.target === getElement("chat-text")) return;
    event.preventDefault();
    pressedKeys.add(event.key);
    if (!event.repeat && tappedKeys.length < MAX_QUEUED_TAP_COUNT) tappedKeys.push(event.key);
  };
  onkeyup = ({ key }) => pressedKeys.delete(key);
  onblur = () => pressedKeys.clear();
}

function drawFrames(previousMs) {
  requestAnimationFrame((timeMs) => {
    scene.draw(Math.max(0, timeMs - previousMs), targetId);
    drawFrames(timeMs);
  });
}

/** Starts a session, and waits for as long as the world or its gateways do not answer. */
async function connectClient(actor) {
  for (; ; await sleep(RETRY_DELAY_MS)) {
    try {
      await refreshWorld();
      const { token, gateways } = await (await callApi("POST", `login/${actor}`)).json();
      const timer = setTimeout(() => showNotice("Waiting for the world: no gateway answers", true), STALENESS_DELAY_MS);
      const onSync = (sync) => {
        clearTimeout(timer);
        if (!hasSession) getElement("notice").hidden = true;
        handleSync(sync);
      };
      return await Client.connect({ gateways, token, onOutcome: recordOutcome, onSync, onUpdate: handleUpdate }).finally(() => clearTimeout(timer));
    } catch (error) {
      showNotice(`Waiting for the world: ${error.message}`, true);
    }
  }
}

/** Returns why `client` has stopped. */
async function runSession(actor) {
  hasSession = true;
  recordAction(enterWorld(), "Enter the world");
  steps = new Steps(client, scene);
  subscribeToAssets();
  joinPlaza(client, actor, showNotice);
  pollRepeatedly(pollWorld);
  pollRepeatedly(refreshOwnOffers);
  const listOthers = () => [...scene.characters.keys()].filter((id) => id !== actor && !scene.characters.get(id).isMonster);
  pollRepeatedly(() => refreshOffers(client, listOthers()));
  const stepTimer = setInterval(takeStep, STEP_PERIOD_MS);
  const reason = await client.closed;
  clearInterval(stepTimer);
  steps.close();
  hasSession = false;
  recordSessionEnd();
  for (const id of ["actions", "dungeon", "attack"]) getElement(id).disabled = true;
  getElement("staleness").hidden = false;
  // Each button uses the session that listed its offer.
  getElement("offers").replaceChildren();
  return reason;
}

async function play() {
  const { actor } = await logIn();
  scene = new Scene(getElement("scene"), getElement("minimap"), undefined, actor);
  loadOffers(actor);
  selectedId = sessionStorage.getItem(getSelectionKey()) ?? undefined;
  client = await connectClient(actor);
  if (!playerLocation) setText("location", "Waiting for views, which need load.view_updates_per_s above 0");
  bindControls();
  drawFrames(performance.now());
  for (;;) {
    const reason = await runSession(actor);
    // A reconnect is refused once the token has expired.
    if (reason.code !== "unauthorized") throw reason;
    client = await connectClient(actor);
  }
}

play().catch((error) => showNotice(`Disconnected: ${error.message}`, true));
