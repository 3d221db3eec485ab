/** Logs in, and turns input into the reference game's actions. */

import { recordAction, recordStep } from "./history.js";
import { Scene } from "./scene.js";
import { Client } from "./sdk/client.js";

const STEP_PERIOD_MS = 100;
const STEP_LENGTH = 2.5;
/** More steps than this without a result would only queue up while the world recovers. */
const MAX_PENDING_STEP_COUNT = 4;
const POLL_PERIOD_MS = 400;
const NOTICE_DURATION_MS = 6_000;
const DIRECTIONS = {
  ArrowLeft: [-1, 0],
  ArrowRight: [1, 0],
  ArrowUp: [0, -1],
  ArrowDown: [0, 1],
};

const getElement = (id) => document.getElementById(id);
const setText = (id, text) => (getElement(id).textContent = text);

const pressedKeys = new Set();
let client, scene, generation, noticeTimer, selectedId, targetId;
/** What remains of the walk to the last click. */
let remainingOffset = { x: 0, y: 0 };
let pendingStepCount = 0;
let items = [];

async function callApi(method, path) {
  const response = await fetch(`api/${path}`, { method });
  if (!response.ok) throw new Error(await response.text());
  return response;
}

function showNotice(text, isPermanent = false) {
  Object.assign(getElement("notice"), { textContent: text, hidden: false });
  clearTimeout(noticeTimer);
  if (isPermanent) return;
  noticeTimer = setTimeout(() => (getElement("notice").hidden = true), NOTICE_DURATION_MS);
}

/** Runs `task` again and again, never twice at a time, until the client stops. */
async function pollRepeatedly(task) {
  const sleep = () => new Promise((resolve) => setTimeout(resolve, POLL_PERIOD_MS));
  do await task().catch((error) => showNotice(error.message));
  while (!(await Promise.race([client.closed, sleep()])));
}

async function refreshWorld() {
  scene.world = await (await callApi("GET", "world")).json();
  setText("snapshot", scene.world.snapshot.toLocaleString());
}

/** Other players pay and steal without notice, so the inventory is polled. */
async function refreshInventory() {
  const result = await client.submit({ kind: "inspect" }).result;
  if (!result?.ok) return;
  items = result.value.items;
  setText("gold", result.value.gold.toLocaleString());
  setText("items", items.length);
}

function handleSync(sync) {
  if (sync.generation > generation) showNotice("The world rolled back to its last snapshot.");
  generation = sync.generation;
  setText("generation", generation);
}

function handleUpdate({ objects, event }) {
  if (event?.name === "OfferReceived") showOffer(event.value);
  if (!objects) return;
  scene.setView(objects);
  const { shard, server } = scene.findZone(objects[0]);
  setText("location", `Character ${scene.playerId} is in zone ${shard}, on server-${server}`);
  Object.assign(getElement("kill"), { textContent: `Kill server-${server}`, disabled: false });
  getElement("kill").value = server;

  // The target is the selected character while it is in sight, and otherwise the nearest one.
  targetId = scene.characters.has(selectedId) ? selectedId : objects[1]?.id;
  setText("target", targetId ? `Character ${targetId}` : "Nobody in sight");
  getElement("actions").disabled = !targetId;
}

function showOffer({ from, offer, give, take }) {
  const formatGoods = ({ gold, items }) =>
    [items.length && `${items.length} item`, gold && `${gold} gold`].filter(Boolean).join(" + ");
  const terms = `${formatGoods(give)} from ${from} for ${formatGoods(take)}`;
  const button = getElement("accept");
  Object.assign(button, { textContent: `Accept ${terms}`, hidden: false });
  button.onclick = () => {
    button.hidden = true;
    recordAction(client.submit({ kind: "trade_accept", from, offer }), `Take ${terms}`);
  };
}

function takeStep() {
  if (pressedKeys.size > 0) {
    const sum = (axis) => [...pressedKeys].reduce((total, key) => total + DIRECTIONS[key][axis], 0);
    remainingOffset = { x: sum(0) * STEP_LENGTH, y: sum(1) * STEP_LENGTH };
  }
  const distance = Math.hypot(remainingOffset.x, remainingOffset.y);
  if (distance === 0 || pendingStepCount >= MAX_PENDING_STEP_COUNT) return;
  const fraction = Math.min(1, STEP_LENGTH / distance);
  const [x, y] = [remainingOffset.x * fraction, remainingOffset.y * fraction];
  remainingOffset = { x: remainingOffset.x - x, y: remainingOffset.y - y };
  const handle = client.submit({ kind: "move", x, y, is_relative: true });
  pendingStepCount += 1;
  handle.result.then(() => (pendingStepCount -= 1));
  recordStep(handle);
}

/** `build(amount)` returns the action and its summary. */
function bindAction(id, build) {
  getElement(id).onclick = () => {
    if (!getElement("amount").reportValidity()) return;
    selectedId = targetId;
    const [action, summary] = build(getElement("amount").valueAsNumber);
    recordAction(client.submit(action), summary);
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
  getElement("kill").onclick = ({ target }) =>
    callApi("POST", `servers/${target.value}/kill`).catch((error) => showNotice(error.message));
  getElement("scene").onclick = (event) => {
    if (!scene.getPlayer()) return;
    const position = scene.getEventPosition(event);
    const character = scene.findCharacterAt(position);
    if (character) selectedId = character.id;
    else remainingOffset = scene.measureOffset(scene.getPlayer().actual, position);
  };
  onkeydown = (event) => {
    if (!(event.key in DIRECTIONS) || event.target === getElement("amount")) return;
    event.preventDefault();
    pressedKeys.add(event.key);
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

async function play() {
  const { actor, token, gateways } = await (await callApi("POST", "login")).json();
  scene = new Scene(getElement("scene"), getElement("minimap"), undefined, actor);
  await refreshWorld();
  client = await Client.connect({ gateways, token, onSync: handleSync, onUpdate: handleUpdate });

  // In a new world, all four servers meet at the center of the map.
  const chooseStart = (size) => size / 2 - 6 - Math.random() * 8;
  const { x, y } = scene.world.size;
  recordAction(
    client.submit({ kind: "move", x: chooseStart(x), y: chooseStart(y) }),
    "Enter the world",
  );

  bindControls();
  drawFrames(performance.now());
  pollRepeatedly(refreshWorld);
  pollRepeatedly(refreshInventory);
  const stepTimer = setInterval(takeStep, STEP_PERIOD_MS);
  const reason = await client.closed;
  clearInterval(stepTimer);
  throw reason;
}

play().catch((error) => showNotice(`Disconnected: ${error.message}`, true));
