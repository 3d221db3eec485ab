/**
 * Plays the page of `demo`. `scripts/test-browser` runs this file once for each variant.
 * Arguments: `chromium` or `firefox`, then `touch` for taps instead of clicks, and `tls` for HTTPS and wss://.
 */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { connect } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { pipeline } from "node:stream";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createServer } from "node:tls";

import { WORLDCUT_BINARY, createCertificate, launchBrowser, openPage, pageErrors, pressElement, runCommand, runWithPausedNodes, waitForMatch } from "./support.mjs";

const { SCREENSHOT_PATH } = process.env;
const [BROWSER_NAME, ...FEATURES] = process.argv.slice(2);
const VIEWPORT = { width: 1280, height: 760, hasTouch: FEATURES.includes("touch") };
/** The scale of the scene in `VIEWPORT`. */
const PIXELS_PER_UNIT = 10;
/** Longer than any browser takes two presses for a double click. */
const PRESS_INTERVAL_MS = 700;

let directory, tlsFiles, demo, demoExit, browser, url, pageUrl, page;

async function startDemo() {
  // Snapshots are taken only on request, so the test decides which actions are saved. The bots
  // only walk, so the test's actions alone change the player's gold. With 600, some are always in sight.
  const overrides = [
    "snapshot.interval_ms=3600000",
    "manager.balance=false",
    "load.action_mix={move=1.0}",
    "load.players=600",
    "load.view_updates_per_s=5",
    ...(tlsFiles ? [`gateway.tls_certificate=${tlsFiles.certificate}`, `gateway.tls_key=${tlsFiles.key}`] : []),
  ];
  const options = ["--json", "--dir", directory, ...overrides.flatMap((it) => ["--set", it])];
  demo = spawn(WORLDCUT_BINARY, ["demo", ...options], { stdio: ["ignore", "pipe", "inherit"] });
  demoExit = once(demo, "exit");
  for await (const line of createInterface(demo.stdout)) {
    if ((url = JSON.parse(line).play)) break;
  }
  assert.ok(url, "`demo` exited without printing the page's address");
  demo.stdout.resume();
}

async function stopDemo() {
  demo.kill("SIGINT");
  const [exitCode] = await demoExit;
  return exitCode;
}

/** `demo` serves plain HTTP on loopback. Returns the page's address behind a proxy that terminates TLS. */
async function startTlsProxy() {
  const [cert, key] = await Promise.all([readFile(tlsFiles.certificate), readFile(tlsFiles.key)]);
  const { hostname, port, pathname } = new URL(url);
  const forwardSocket = (socket) => pipeline(socket, connect(port, hostname), socket, () => {});
  const proxy = createServer({ cert, key }, forwardSocket).listen(0, hostname).unref();
  await once(proxy, "listening");
  return `https://${hostname}:${proxy.address().port}${pathname}`;
}

before(async () => {
  directory = await mkdtemp(join(tmpdir(), "worldcut-browser-"));
  if (FEATURES.includes("tls")) tlsFiles = await createCertificate(directory);
  await startDemo();
  pageUrl = tlsFiles ? await startTlsProxy() : url;
  browser = await launchBrowser(BROWSER_NAME, VIEWPORT);
  page = await openNewPlayer();
});

after(async () => {
  await browser?.close();
  const exitCode = await stopDemo();
  await rm(directory, { recursive: true });
  assert.deepEqual(pageErrors, []);
  assert.equal(exitCode, 0);
});

afterEach(async (context) => {
  if (context.passed !== false) return;
  // No snapshot is periodic, so a rollback on a busy host undoes a test's actions.
  const logs = ["manager-0", "manager-1", "manager-2", "manager-3"].map((name) => readFile(join(directory, "logs", `${name}.log`), "utf8").catch(() => ""));
  for (const line of (await Promise.all(logs)).join("").match(/.*starting generation.*/g) ?? []) context.diagnostic(line);
  for (const tab of await page.browserContext().pages()) {
    context.diagnostic(`page: ${JSON.stringify((await tab.evaluate(() => document.body.innerText)).slice(0, 900))}`);
  }
});

const openTab = async (context) => exposeInstances(await openPage(context, pageUrl));

async function reloadTab(page) {
  await page.reload();
  await exposeInstances(page);
}

/** Stores the page's `client` and `scene` in globals for the tests to read. */
async function exposeInstances(page) {
  await page.evaluate(async () => {
    const importModule = (path) => import(new URL(path, location.href));
    const exposeInstance = (name, { prototype }, method) => {
      prototype[method] = new Proxy(prototype[method], {
        apply: (original, instance, args) => original.apply((window[name] = instance), args),
      });
    };
    exposeInstance("gameClient", (await importModule("sdk/client.js")).Client, "submit");
    exposeInstance("gameScene", (await importModule("scene.js")).Scene, "setView");
  });
  await page.waitForFunction(() => window.gameClient && window.gameScene);
  return page;
}

/** Returns a page whose character is at its start, with another character in sight. */
async function openNewPlayer() {
  const page = await openTab(await browser.createBrowserContext());
  await waitForAction(page, "Enter the world", "provisional");
  await waitForMatch(page, "#location", "zone 3, on server-0");
  await page.waitForFunction(() => gameScene.characters.size > 1);
  return page;
}

const runWorldcut = (...args) => runCommand(directory, ...args);
const createSnapshot = () => runWorldcut("snapshot", "create");
const waitForAction = (page, summary, state) => waitForMatch(page, `#log li[data-state=${state}]`, summary);
const readGold = async () => Number((await waitForMatch(page, "#gold", /[\d,]+/))[0].replaceAll(",", ""));
const waitForGold = (expected) => waitForMatch(page, "#gold", `^${expected.toLocaleString("en-US")}$`);
const readActor = async (page) => (await waitForMatch(page, "#location", /Character (\d+)/))[1];

/** Presses the map `offset` units east of the player. */
async function pressScene(offset) {
  const width = await page.$eval("#scene", (scene) => scene.clientWidth);
  await pressElement(page, "#scene", [0.5 + (offset * PIXELS_PER_UNIT) / width, 0.5]);
}

/** Runs an action for which the page has no control, and returns its value. */
async function submitAction(page, action) {
  const result = await page.evaluate((action) => gameClient.submit(action).result, action);
  assert.ok(result.ok, result.error?.message);
  return result.value;
}

/** Waits until the first page draws character `id` at `position`. */
function waitForPosition(id, position) {
  const isThere = ({ id, x, y }) => {
    const drawn = gameScene.characters.get(id)?.drawn;
    const offset = drawn && gameScene.measureOffset(drawn, { x, y });
    return offset && Math.hypot(offset.x, offset.y) < 0.01;
  };
  return page.waitForFunction(isThere, {}, { id, ...position });
}

/** Inputs have no order with actions, so a test waits for its steps before the next one moves the character. */
async function waitForSteps() {
  await page.waitForSelector("#steps li[data-state=confirmed]");
  // The page takes the steps of a queued tap, or the rest of a walk, within one period.
  for (let idleCount = 0; idleCount < 2; await page.evaluate(() => new Promise((resolve) => setTimeout(resolve, 100)))) {
    idleCount = (await page.$("#steps li[data-state=predicted]")) ? 0 : idleCount + 1;
  }
}

async function moveCharacter(owner, position) {
  await submitAction(owner, { kind: "move", ...position });
  await waitForPosition(await readActor(owner), position);
}

/** Selects the character `id` on `owner`'s page, by default the nearest one, wherever it has walked. */
async function selectCharacter(owner, id) {
  const pressCharacter = (id) => {
    const character = id ? gameScene.characters.get(id) : [...gameScene.characters.values()][1];
    if (!character) return false;
    gameScene.findCharacterAt = () => character;
    document.getElementById("scene").click();
    return delete gameScene.findCharacterAt;
  };
  await owner.waitForFunction(pressCharacter, {}, id);
}

/** Selects the nearest bot if the selected one is out of sight. */
async function waitForTarget() {
  while (await page.$("#pay:disabled")) await selectCharacter(page);
}

const countRows = (owner, pattern) =>
  owner.$$eval("#log li", (rows, pattern) => rows.filter((row) => row.innerText.match(pattern)).length, pattern);

async function runAction(button, amount) {
  await page.$eval("#amount", (input, amount) => void (input.value = amount), amount);
  const rowCount = await countRows(page, ".");
  do {
    await sleep(PRESS_INTERVAL_MS);
    await waitForTarget();
    await pressElement(page, button);
    // The click of a tap can follow the tap's acknowledgment.
    await page.waitForFunction((rowCount) => document.querySelectorAll("#log li").length > rowCount || document.querySelector("#pay:disabled"), {}, rowCount);
  } while ((await countRows(page, ".")) === rowCount);
}

test("a payment, a theft and a trade with a bot go from provisional to saved", async () => {
  const gold = await readGold();
  await runAction("#pay", 25);
  await waitForAction(page, "Pay 25 gold", "provisional");
  await runAction("#steal", 7);
  await waitForAction(page, "Steal up to 7 gold", "provisional");
  await runAction("#trade", 100);
  await waitForGold(gold - 25 + 7 + 100);
  await waitForMatch(page, "#log li", /for 100 gold\s*accepted/);
  await createSnapshot();
  for (const summary of ["Pay 25 gold", "Steal up to 7 gold", "an item for 100 gold"]) {
    await waitForAction(page, summary, "saved");
  }
});

test("a bot that had no connection when it got an offer accepts it later", async () => {
  await submitAction(page, { kind: "loot" });
  // The bots run in `demo`. Another session takes the target's connection, as a move to another gateway does.
  demo.kill("SIGSTOP");
  try {
    await waitForTarget();
    const [, actor] = await waitForMatch(page, "#target", /Character (\d+)/);
    const { token } = await runWorldcut("token", "--actor", actor);
    const { gateways } = await runWorldcut("status");
    await page.evaluate(async (options) => (await gameClient.constructor.connect(options)).close(), { gateways, token });
    await runAction("#trade", 60);
    await waitForAction(page, "an item for 60 gold", "open");
  } finally {
    demo.kill("SIGCONT");
  }
  await waitForMatch(page, "#log li", /for 60 gold\s*accepted/);
  await createSnapshot();
});

test("a payment beyond the balance is shown as failed", async () => {
  await runAction("#pay", 999_999);
  await waitForAction(page, "Pay 999999 gold", "provisional");
  await createSnapshot();
  await waitForAction(page, "Pay 999999 gold", "failed");
});

test("the character walks to another server", async () => {
  await page.keyboard.down("ArrowRight");
  await waitForMatch(page, "#location", "zone 6, on server-1");
  await page.keyboard.up("ArrowRight");
  await waitForSteps();
  await createSnapshot();
});

test("a killed server loses the provisional payment and returns its gold", async () => {
  const gold = await readGold();
  await runAction("#pay", 40);
  await waitForGold(gold - 40);
  await pressElement(page, "#kill");
  await waitForAction(page, "Pay 40 gold", "lost");
  await waitForGold(gold);
  await waitForMatch(page, "#notice", "rolled back");
  // The snapshot has saved the inputs of the walk.
  assert.equal((await submitAction(page, { kind: "locate" })).zone, 6);
  await waitForMatch(page, "#chat", "Some lines may be missing");
  // The page still plays in the new generation.
  await runAction("#pay", 5);
  await waitForGold(gold - 5);
  if (SCREENSHOT_PATH) await page.screenshot({ path: SCREENSHOT_PATH });
});

test("an error message that contains markup is shown as text", async () => {
  const body = "<b>markup</b>";
  await page.evaluate((body) => {
    const originalFetch = fetch;
    window.fetch = async (path, options) => (path.endsWith("/kill") ? new Response(body, { status: 503 }) : originalFetch(path, options));
  }, body);
  await sleep(PRESS_INTERVAL_MS);
  await pressElement(page, "#kill");
  await waitForMatch(page, "#notice", body);
});

test("a login needs the key in the printed address", async () => {
  const logIn = (path) => fetch(new URL(path, url), { method: "POST" });
  assert.equal(new URL(url).hostname, "127.0.0.1");
  assert.equal((await logIn("api/login")).status, 200);
  assert.equal((await logIn("/api/login")).status, 404);
  assert.equal((await logIn(`/${"0".repeat(32)}/api/login`)).status, 404);
});

test("every short key tap is a step, and the server changes only where the character does", async () => {
  const actor = await readActor(page);
  await moveCharacter(page, { x: 195, y: 190 });
  // On a busy host, `keyboard.press` can hold the key for several steps.
  const tapKey = () => page.evaluate(() => ["keydown", "keyup"].forEach((type) => dispatchEvent(new KeyboardEvent(type, { key: "ArrowRight" }))));
  for (let count = 0; count < 3; count++) await tapKey();
  await waitForPosition(actor, { x: 202.5, y: 190 });
  await waitForSteps();
  assert.deepEqual((await submitAction(page, { kind: "inspect" })).position, { x: 202.5, y: 190 });
  assert.match(await page.$eval("#location", (it) => it.textContent), /zone 3,/);
  await tapKey();
  await waitForMatch(page, "#location", "zone 6,");
  await waitForSteps();
});

test("a step is drawn before the world has its input", async () => {
  await moveCharacter(page, { x: 180, y: 180 });
  // Pausing a node could cause a rollback, so the page's own socket holds the input.
  await page.evaluate(() => {
    const { send } = WebSocket.prototype;
    const heldCalls = [];
    WebSocket.prototype.send = function (data) {
      if (data.includes('"type":"input"')) heldCalls.push(() => send.call(this, data));
      else send.call(this, data);
    };
    window.releaseInputs = () => ((WebSocket.prototype.send = send), heldCalls.forEach((call) => call()));
    for (const type of ["keydown", "keyup"]) dispatchEvent(new KeyboardEvent(type, { key: "ArrowDown" }));
  });
  await page.waitForFunction(() => gameScene.getPlayer().drawn.y > 182);
  assert.equal(await page.evaluate(() => gameScene.getPlayer().actual.y), 180);
  await page.evaluate(() => releaseInputs());
  await page.waitForFunction(() => gameScene.getPlayer().actual.y === 182.5 && gameScene.predictedOffset.y === 0);
});

test("another player sees a chat line once, and a bid until it is withdrawn", async () => {
  const other = await openTab(page.browserContext());
  await other.waitForSelector("#plaza", { visible: true });
  const actor = await readActor(page);
  for (const text of ["<b>first</b>", "second"]) {
    await page.$eval("#chat-text", (input, text) => ((input.value = text), input.form.requestSubmit()), text);
    // Each line moves the button for a bid.
    for (const tab of [other, page]) await waitForMatch(tab, "#chat", text);
  }
  assert.deepEqual(await other.$$eval("#chat li", (rows) => rows.map((row) => row.innerText)), [`${actor}: <b>first</b>`, `${actor}: second`]);

  await page.$eval("#amount", (input) => void (input.value = 77));
  await pressElement(page, "#bid");
  await waitForMatch(other, "#quotes", `^${actor}: 77 gold$`);
  await pressElement(page, "#own-bids button");
  await other.waitForSelector("#quotes li", { hidden: true });
  await other.close();
});

test("a press on the map walks there", async () => {
  const start = { x: 170, y: 170 };
  await moveCharacter(page, start);
  // A bot that walked to the pressed point would be selected instead.
  await page.evaluate(() => void (gameScene.findCharacterAt = () => undefined));
  await pressScene(9);
  await page.waitForFunction((x) => Math.abs(gameScene.getPlayer().actual.x - x) < 0.2, {}, start.x + 9);
  await page.evaluate(() => delete gameScene.findCharacterAt);
  await waitForSteps();
});

test("a click selects the nearest character, and a closed tab's character leaves", async () => {
  const center = { x: 150.3, y: 150.3 };
  await moveCharacter(page, center);
  const neighbors = [];
  for (const offset of [0.5, 1]) {
    const tab = await openNewPlayer();
    const position = { x: center.x + offset, y: center.y };
    await moveCharacter(tab, position);
    neighbors.unshift({ tab, context: tab.browserContext(), offset, position, id: await readActor(tab) });
  }
  for (const { offset, id } of neighbors) {
    await pressScene(offset);
    await waitForMatch(page, "#target", `^Character ${id}$`);
  }

  await Promise.all(neighbors.map(({ tab }) => tab.close()));
  for (const { id } of neighbors) {
    await page.waitForFunction((id) => !gameScene.characters.has(id), {}, id);
  }
  await waitForMatch(page, "#target", `^${neighbors.at(-1).id} has left$`);
  assert.ok(await page.$("#pay:disabled"));
  // A new tab of the same browser resumes the character where it was.
  const [{ context, id, position }] = neighbors;
  assert.equal(await readActor(await openTab(context)), id);
  await waitForPosition(id, position);
  await context.close();
});

const formatSelector = (offer) => `#offers button[value="${offer}"]`;

/** Returns the id of the offer for `price`, once `buyer` has its button. */
async function findOffer(buyer, price) {
  const findValue = (text) => [...document.querySelectorAll("#offers button")].find((it) => it.innerText.includes(text))?.value;
  return (await buyer.waitForFunction(findValue, {}, `for ${price} gold`)).jsonValue();
}

test("each open offer has a button, and only an accepted one is shown as saved", async () => {
  const buyer = await openTab(page.browserContext());
  const buyerId = await readActor(buyer);
  await moveCharacter(page, { x: 120.3, y: 120.3 });
  await moveCharacter(buyer, { x: 120.3, y: 120.3 });
  await selectCharacter(page, buyerId);
  for (const price of [11, 12]) {
    await runAction("#trade", price);
    await waitForAction(page, `an item for ${price} gold`, "open");
  }
  await createSnapshot();
  await buyer.reload();
  await pressElement(buyer, formatSelector(await findOffer(buyer, 11)));
  await waitForMatch(page, "#log li", /for 11 gold\s*accepted/);
  await createSnapshot();
  await waitForAction(page, "an item for 11 gold", "saved");
  await waitForAction(page, "an item for 12 gold", "open");

  // A cancellation runs the same handler as the expiry after 30 s.
  const offer = await findOffer(buyer, 12);
  await submitAction(page, { kind: "trade_cancel", offer });
  await buyer.waitForSelector(formatSelector(offer), { hidden: true });
  await waitForMatch(page, "#log li", "the item is back");
  await createSnapshot();
  await waitForAction(page, "an item for 12 gold", "expired");
  await buyer.close();
});

test("a restore revokes the saved actions after its snapshot, and no earlier one", async () => {
  const buyer = await openTab(page.browserContext());
  for (const owner of [page, buyer]) await moveCharacter(owner, { x: 110.3, y: 110.3 });
  await selectCharacter(page, await readActor(buyer));
  const lootItem = async () => {
    await submitAction(page, { kind: "loot" });
    await waitForGold((await submitAction(page, { kind: "inspect" })).gold);
  };
  await lootItem();
  const gold = await readGold();
  await runAction("#pay", 31);
  await waitForGold(gold - 31);
  const { id } = await createSnapshot();
  await waitForAction(page, "Pay 31 gold", "saved");
  await lootItem();
  await runAction("#pay", 32);
  await runAction("#trade", 33);
  await waitForAction(page, "an item for 33 gold", "open");
  await createSnapshot();
  await waitForAction(page, "Pay 32 gold", "saved");

  await runWorldcut("snapshot", "restore", `${id}`);
  await waitForAction(page, "Pay 32 gold", "revoked");
  await waitForGold(gold - 31);
  await createSnapshot();
  await waitForAction(page, "an item for 33 gold", "revoked");
  await waitForAction(page, "Pay 31 gold", "saved");
  await buyer.close();
});

/**
 * Returns a new tab whose character is the first page's target. `position` differs from the previous test's,
 * so that an older view does not pass for one after both moves, which may have the target out of sight in between.
 */
async function openBuyer(position) {
  const buyer = await openTab(page.browserContext());
  for (const owner of [page, buyer]) await moveCharacter(owner, position);
  await selectCharacter(page, await readActor(buyer));
  return buyer;
}

/** Offers the newest item, and returns the offer's id. */
async function makeOffer(buyer, price) {
  await waitForMatch(page, "#items", `^${(await submitAction(page, { kind: "inspect" })).items.length}$`);
  await runAction("#trade", price);
  await waitForAction(page, `an item for ${price} gold`, "open");
  return findOffer(buyer, price);
}

test("a double click accepts one offer, and a reload keeps the player's own", async () => {
  const buyer = await openBuyer({ x: 60.3, y: 60.3 });
  const offers = [];
  for (const price of [41, 42]) {
    await submitAction(page, { kind: "loot" });
    offers.push(await makeOffer(buyer, price));
  }
  await buyer.$$eval("#offers button", (buttons) => buttons.forEach((button) => button.click()));
  assert.equal(await buyer.$$eval("#log li", (rows) => rows.filter((row) => row.innerText.includes("Take")).length), 1);
  await submitAction(page, { kind: "trade_cancel", offer: offers[1] });

  await selectCharacter(buyer, await readActor(page));
  await waitForMatch(buyer, "#items", /^[1-9]/);
  await pressElement(buyer, "#trade");
  await waitForAction(buyer, "an item for 25 gold", "open");
  await buyer.reload();
  await waitForAction(buyer, "an item for 25 gold", "open");
  await buyer.close();
});

test("an expired offer is not shown as accepted after a restore is undone", async () => {
  const buyer = await openBuyer({ x: 30.3, y: 130.3 });
  await submitAction(page, { kind: "loot" });
  const offer = await makeOffer(buyer, 51);
  const whileOpen = await createSnapshot();
  await submitAction(page, { kind: "trade_cancel", offer });
  await waitForMatch(page, "#log li", /for 51 gold\s*not accepted/);
  // The same item is then sold in another offer.
  await submitAction(buyer, { kind: "trade_accept", from: await readActor(page), offer: await makeOffer(buyer, 52) });
  const afterSale = await createSnapshot();
  await waitForAction(page, "for 51 gold", "expired");
  await runWorldcut("snapshot", "restore", `${whileOpen.id}`);
  await waitForAction(page, "for 51 gold", "open");
  await runWorldcut("snapshot", "restore", `${afterSale.id}`);
  await waitForMatch(page, "#log li", /for 51 gold\s*not accepted/);
  await buyer.close();
});

/** Waits until `owner` shows the next view in which its character is `distance` units further south. */
async function walkSouth(owner, distance) {
  const { y } = await submitAction(owner, { kind: "move", x: 0, y: distance, is_relative: true });
  await owner.waitForFunction((y) => Math.abs(gameScene.getPlayer().actual.y - y) < 0.01, {}, y);
}

for (const [name, disturbPage] of [["a walk", (payer) => walkSouth(payer, 0.2)], ["a reload", reloadTab]]) {
  test(`no stranger replaces the selected character after ${name}`, async () => {
    const [payer, payee] = [await openNewPlayer(), await openNewPlayer()];
    const payeeId = await readActor(payee);
    for (const owner of [page, payer, payee]) await submitAction(owner, { kind: "move", x: 70.3, y: 20.3 });
    await selectCharacter(payer, payeeId);
    await submitAction(payee, { kind: "move", x: 170.3, y: 20.3 });
    await waitForMatch(payer, "#target", `^${payeeId} has left$`);
    await disturbPage(payer);
    await pressElement(payer, "#pay");
    assert.equal(await countRows(payer, "Pay"), 0);
    await submitAction(payee, { kind: "move", x: 80.3, y: 20.3 });
    await waitForMatch(payer, "#target", `^Character ${payeeId}$`);
    await Promise.all([payer, payee].map((tab) => tab.browserContext().close()));
  });
}

test("nobody is paid without a selection", async () => {
  const payer = await openNewPlayer();
  await pressElement(payer, "#pay");
  const paymentCount = await countRows(payer, "Pay");
  await payer.browserContext().close();
  assert.equal(paymentCount, 0);
});

test("a double click pays once", async () => {
  const buyer = await openBuyer({ x: 40.3, y: 40.3 });
  await page.$eval("#amount", (input) => void (input.value = 3));
  const dispatchClicks = (button) => [1, 2].forEach((detail) => button.dispatchEvent(new MouseEvent("click", { detail })));
  // Firefox's driver counts clicks by their times, so a stall would turn its double click into two single ones.
  if (BROWSER_NAME === "firefox") await page.$eval("#pay", dispatchClicks);
  else await page.click("#pay", { count: 2 });
  assert.equal(await countRows(page, "Pay 3 gold"), 1);
  await buyer.close();
});

const skip = BROWSER_NAME === "firefox" && "Enter presses no button in a Firefox window without the focus";
test("a held Enter key pays once", { skip }, async () => {
  const buyer = await openBuyer({ x: 40.3, y: 80.3 });
  await page.$eval("#amount", (input) => void (input.value = 4));
  await page.focus("#pay");
  for (let count = 0; count < 3; count++) {
    await sleep(PRESS_INTERVAL_MS);
    await page.keyboard.down("Enter");
  }
  await page.keyboard.up("Enter");
  assert.equal(await countRows(page, "Pay 4 gold"), 1);
  await buyer.close();
});

test("no offer moves into the position of one that has ended", async () => {
  const buyer = await openBuyer({ x: 90.3, y: 40.3 });
  const offers = [];
  for (const price of [61, 62]) {
    await submitAction(page, { kind: "loot" });
    offers.push(await makeOffer(buyer, price));
  }
  const readPosition = () => buyer.$eval(formatSelector(offers[1]), (button) => button.getBoundingClientRect().top);
  const position = await readPosition();
  await submitAction(page, { kind: "trade_cancel", offer: offers[0] });
  await buyer.waitForSelector(formatSelector(offers[0]), { hidden: true });
  assert.equal(await readPosition(), position);
  await submitAction(page, { kind: "trade_cancel", offer: offers[1] });
  await buyer.close();
});

test("an offer whose item has returned and gone again is not shown as accepted", async () => {
  const buyer = await openBuyer({ x: 140.3, y: 40.3 });
  await submitAction(page, { kind: "loot" });
  const offer = await makeOffer(buyer, 71);
  const { offers: [{ give }] } = await submitAction(buyer, { kind: "trade_list", from: await readActor(page) });
  // The page cannot check the offer between these two actions.
  const actions = [{ kind: "trade_cancel", offer }, { kind: "consume", item: give.items[0] }];
  assert.ok(await page.evaluate(async (actions) => (await actions.map((it) => gameClient.submit(it)).at(-1).result).ok, actions));
  const [, detail] = await waitForMatch(page, "#log li", /for 71 gold\s*((not )?accepted)/);
  assert.equal(detail, "not accepted");
  await buyer.close();
});

test("an offer from before a reload is shown as revoked once a restore has undone it", async () => {
  const buyer = await openBuyer({ x: 140.3, y: 80.3 });
  await submitAction(page, { kind: "loot" });
  const { id } = await createSnapshot();
  await makeOffer(buyer, 81);
  await createSnapshot();
  await reloadTab(page);
  await waitForAction(page, "for 81 gold", "open");
  await runWorldcut("snapshot", "restore", `${id}`);
  await waitForAction(page, "for 81 gold", "revoked");
  await buyer.close();
});

test("a refused offer leaves its item for the next one", async () => {
  const [seller, buyer] = [await openNewPlayer(), await openNewPlayer()];
  for (const item of (await submitAction(seller, { kind: "inspect" })).items) await submitAction(seller, { kind: "consume", item });
  await waitForMatch(seller, "#items", /^0$/);
  await submitAction(seller, { kind: "loot" });
  await waitForMatch(seller, "#items", /^1$/);
  await selectCharacter(seller, await readActor(buyer));
  for (const [price, pattern] of [["1e30", /1e\+30 gold\s*(?!waiting)\S/], ["91", /for 91 gold\s*waiting for the other/]]) {
    await seller.$eval("#amount", (input, price) => void (input.value = price), price);
    await sleep(PRESS_INTERVAL_MS);
    await pressElement(seller, "#trade");
    await waitForMatch(seller, "#log li", pattern);
  }
  await Promise.all([seller, buyer].map((tab) => tab.browserContext().close()));
});

test("an arrow key walks while the amount has the focus", async () => {
  await page.$eval("#amount", (input) => void (input.value = 25));
  await page.focus("#amount");
  await page.keyboard.press("ArrowUp");
  assert.equal(await page.$eval("#amount", (input) => input.value), "25");
  await waitForSteps();
});

test("a bid below the highest three can be withdrawn", async () => {
  // In this order the last button is the lowest bid's, outside the row's visible part, however the bids share ticks.
  for (const price of [4, 3, 2, 1]) await submitAction(page, { kind: "set_quote", price, quantity: 1 });
  await waitForMatch(page, "#quotes", /4 gold[^]*3 gold[^]*2 gold$/);
  await pressElement(page, '#own-bids button[value="1"]');
  await page.waitForSelector('#own-bids button[value="1"]', { hidden: true });
});

test("the page marks its values while no gateway answers, and replaces an expired token", async () => {
  const actor = await readActor(page);
  const { token } = await runWorldcut("token", "--actor", actor, "--lifetime", "1s");
  await page.evaluate((token) => void ((window.oldClient = gameClient).token = token), token);
  const isGateway = (node) => node.role === "gateway";
  await runWithPausedNodes(directory, isGateway, async () => {
    await waitForMatch(page, "#staleness", "may be out of date");
    // The SDK's next connection presents the expired token.
    await page.evaluate(() => new Promise((resolve) => {
      window.WebSocket = new Proxy(WebSocket, { construct: (original, args) => (resolve(), new original(...args)) });
    }));
  });
  await page.waitForFunction(() => gameClient !== oldClient);
  await page.waitForSelector("#staleness", { hidden: true });
  await submitAction(page, { kind: "loot" });
  await waitForGold((await submitAction(page, { kind: "inspect" })).gold);
  assert.equal(await readActor(page), actor);
});

test("a page that is opened while the managers are down starts once they return", async () => {
  const context = await browser.createBrowserContext();
  const tab = await runWithPausedNodes(directory, (node) => node.role === "manager", async () => {
    const tab = await openPage(context, pageUrl);
    await waitForMatch(tab, "#notice", /./);
    return tab;
  });
  await readActor(tab);
  await context.close();
});

test("in a split zone the page names the server of the character's cell", async () => {
  await runWorldcut("zone", "split", "3");
  const [{ cells }] = (await runWorldcut("status")).split_zones;
  for (const { x, y, server } of cells) {
    const center = { x: (x[0] + x[1]) / 2, y: (y[0] + y[1]) / 2 };
    await moveCharacter(page, center);
    await waitForMatch(page, "#location", `zone 3, on ${server}`);
    const isDrawn = ([center, name]) => `server-${gameScene.findCell(center).server}` === name;
    await page.waitForFunction(isDrawn, {}, [center, server]);
  }
});

test("a player enters a dungeon, attacks a monster, and returns to where it was", async () => {
  const { position } = await submitAction(page, { kind: "inspect" });
  await pressElement(page, "#dungeon");
  await waitForMatch(page, "#location", /is in dungeon \d+/);
  // From the center, nearly the whole dungeon is in sight.
  await submitAction(page, { kind: "move", x: 30, y: 30 });
  await waitForMatch(page, "#target", /Monster/);
  assert.ok(await page.$("#pay:disabled"));
  const listMonsters = () => page.evaluate(() => [...gameScene.characters.values()].filter((it) => it.isMonster));
  for (let attempt = 0; !(await listMonsters()).some(({ health }) => health < 3); attempt++) {
    assert.ok(attempt < 600, "no attack has wounded a monster");
    await submitAction(page, { kind: "move", ...(await listMonsters())[0].actual });
    await pressElement(page, "#attack");
    await sleep(100);
  }
  await sleep(PRESS_INTERVAL_MS);
  await pressElement(page, "#dungeon");
  await waitForMatch(page, "#location", /is in zone/);
  await waitForPosition(await readActor(page), position);
  assert.deepEqual(await listMonsters(), []);
  await createSnapshot();
  await waitForAction(page, "Leave the dungeon", "saved");
});

test("the instructions stay in a narrow window", async () => {
  for (const width of [900, 360]) {
    await page.setViewport({ ...VIEWPORT, width });
    assert.ok(await (await page.$("#help")).isVisible());
    const [scene, plaza] = await Promise.all(["#scene", "#plaza"].map(async (it) => (await page.$(it)).boundingBox()));
    assert.ok(plaza.y >= scene.y + scene.height, "the plaza covers the scene");
  }
});

test("the page reports a stopped demo, and resumes its character after a restart", async () => {
  const actor = await readActor(page);
  const { gold } = await submitAction(page, { kind: "inspect" });
  assert.equal(await stopDemo(), 0);
  await waitForMatch(page, "#notice", "The demo has stopped");
  await startDemo();
  await page.waitForFunction(() => !document.querySelector("#notice").textContent.includes("The demo has stopped"));
  const loot = await submitAction(page, { kind: "loot" });
  await waitForGold(gold + loot.gold);

  const newLogin = await fetch(new URL("api/login", url), { method: "POST" });
  assert.notEqual((await newLogin.json()).actor, actor);
  await page.reload();
  assert.equal(await readActor(page), actor);
  await waitForGold(gold + loot.gold);
});
