/** Logs in, and turns input into the reference game's actions and inputs. */

import { invalidateEndedSessions, recordAction, recordOutcome, recordSessionEnd } from "./history.js";
import { callApi, logIn } from "./login.js";
import { addSender, refreshOffers } from "./offers.js";
import { inspectWithOffers, invalidateOpenOffers, loadOffers, recordOffer } from "./own-offers.js";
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
let client, steps, scene, generation, noticeTimer, stalenessTimer, playerLocation, selectedId, targetId, viewPosition;
/** What remains of the walk to the last click. */
let remainingOffset = { x: 0, y: 0 };
/** The ids of the player's items, in ascending order. */
let items = [];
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
    if (isDemoStopped) showNotice("Reconnected. The world resumed from its last snapshot.");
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
    setText("items", items.length);
  });
}

/** A subscription is silent while nothing changes, so this also tests whether the world answers. */
async function refreshOwnOffers() {
  const inspection = inspectWithOffers(client);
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
    invalidateOpenOffers();
    // `restored` is the last snapshot that both worlds share, which need not be the restored one.
    if (sync.restored !== undefined) showNotice(`The world was restored. Your actions after snapshot ${sync.restored} are undone.`);
  } else if (sync.generation > generation && !isDemoStopped) {
    showNotice("The world rolled back to its last snapshot.");
  }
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

  // Without a selection the target is the nearest character. A selection ends only when the player
  // walks on, so that a press never goes to whoever remains after the selected character has left.
  const position = `${objects[0].x},${objects[0].y}`;
  const isSelectedVisible = scene.characters.has(selectedId);
  if (!isSelectedVisible && position !== viewPosition) selectedId = undefined;
  viewPosition = position;
  targetId = selectedId === undefined ? objects[1]?.id : isSelectedVisible ? selectedId : undefined;
  const isMonster = scene.characters.get(targetId)?.isMonster;
  const name = `${isMonster ? "Monster" : "Character"} ${targetId}`;
  setText("target", targetId ? name : selectedId ? `${selectedId} has left` : "Nobody in sight");
  getElement("actions").disabled = !targetId || isMonster;
  Object.assign(getElement("attack"), { hidden: !scene.space, disabled: !isMonster });
  Object.assign(getElement("dungeon"), { textContent: scene.space ? "Leave the dungeon" : "Enter a dungeon", disabled: false });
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

/** `build(amount)` returns the action and its summary. */
function bindAction(id, build) {
  getElement(id).onclick = () => {
    if (!getElement("amount").reportValidity()) return;
    selectedId = targetId;
    const [action, summary] = build(getElement("amount").valueAsNumber);
    const handle = client.submit(action);
    if (action.kind !== "trade_offer") return recordAction(handle, summary);
    recordOffer(handle, summary, action.give.items[0]);
  };
}

function bindControls() {
  bindAction("pay", (amount) => [
    { kind: "pay", to: targetId, amount },
    `Pay ${amount} gold to ${targetId}`,
  ]);
  bindAction("steal", (amount) => [
    { kind: "steal", from: targetId, max_amount: amount },
    `Steal up to ${amount} gold from ${targetId}`,
  ]);
  bindAction("trade", (gold) => {
    if (items.length === 0) return [{ kind: "loot" }, "Loot an item to trade"];
    return [
      { kind: "trade_offer", to: targetId, give: { items: [items.pop()] }, take: { gold } },
      `Offer ${targetId} an item for ${gold} gold`,
    ];
  });
  getElement("dungeon").onclick = () => {
    const [kind, summary] = scene.space ? ["leave_dungeon", "Leave the dungeon"] : ["enter_dungeon", "Enter a dungeon"];
    [selectedId, remainingOffset] = [undefined, { x: 0, y: 0 }];
    recordAction(client.submit({ kind }), summary);
  };
  getElement("attack").onclick = () => {
    selectedId = undefined;
    recordAction(client.submit({ kind: "attack", monster: targetId }), `Attack ${targetId}`);
  };
  getElement("kill").onclick = ({ target }) =>
    callApi("POST", `servers/${target.value}/kill`).catch((error) => showNotice(error.message));
  getElement("scene").onclick = (event) => {
    if (!scene.getPlayer()) return;
    const position = scene.getEventPosition(event);
    const character = scene.findCharacterAt(position);
    if (!character) remainingOffset = scene.measureOffset(scene.predictPosition(scene.getPlayer()), position);
    else if (character.id !== scene.playerId) selectedId = targetId = character.id;
  };
  onkeydown = (event) => {
    if (!(event.key in DIRECTIONS) || event.target instanceof HTMLInputElement) return;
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
      getElement("notice").hidden = true;
      return await Client.connect({ gateways, token, onOutcome: recordOutcome, onSync: handleSync, onUpdate: handleUpdate });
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
