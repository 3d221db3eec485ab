/** Plays the page of `demo` in Chromium. `scripts/test-browser` runs this file. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { promisify } from "node:util";

import { chromium } from "playwright-core";

const { WORLDCUT_BINARY, CHROMIUM_BINARY, SCREENSHOT_PATH } = process.env;
const TIMEOUT_MS = 60_000;
/** The scale of the scene in a viewport that is 760 pixels high. */
const PIXELS_PER_UNIT = 10;

let directory, demo, demoExit, browser, url, page;
const pageErrors = [];

async function startDemo() {
  // Snapshots are taken only on request, so the test decides which actions are saved. The bots
  // only walk, so the test's actions alone change the player's gold. With 600, some are always in sight.
  const overrides = [
    "snapshot.interval_ms=3600000",
    "manager.balance=false",
    "load.action_mix={move=1.0}",
    "load.players=600",
    "load.view_updates_per_s=5",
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

before(async () => {
  directory = await mkdtemp(join(tmpdir(), "worldcut-browser-"));
  await startDemo();
  const args = ["--disable-gpu", "--disable-quic"];
  browser = await chromium.launch({ executablePath: CHROMIUM_BINARY, args });
  page = await openPage();
});

after(async () => {
  await browser?.close();
  const exitCode = await stopDemo();
  await rm(directory, { recursive: true });
  assert.deepEqual(pageErrors, []);
  assert.equal(exitCode, 0);
});

/** Opens the page, and stores its `client` and `scene` in globals for the tests to read. */
async function openTab(context) {
  const page = await context.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => pageErrors.push(error));
  await page.goto(url);
  await page.evaluate(async () => {
    const exposeInstance = (name, { prototype }, method) => {
      prototype[method] = new Proxy(prototype[method], {
        apply: (original, instance, args) => original.apply((window[name] = instance), args),
      });
    };
    exposeInstance("gameClient", (await import("./sdk/client.js")).Client, "submit");
    exposeInstance("gameScene", (await import("./scene.js")).Scene, "setView");
  });
  await page.waitForFunction(() => window.gameClient && window.gameScene);
  return page;
}

/** Returns a page whose character is at its start, with another character in sight. */
async function openPage() {
  const page = await openTab(await browser.newContext({ viewport: { width: 1280, height: 760 } }));
  await waitForAction(page, "Enter the world", "provisional");
  await page.locator("#location", { hasText: "zone 3, on server-0" }).waitFor();
  await page.locator("#pay:enabled").waitFor();
  return page;
}

function runWorldcut(...args) {
  return promisify(execFile)(WORLDCUT_BINARY, ["--dir", directory, ...args]);
}

function createSnapshot() {
  return runWorldcut("snapshot", "create");
}

function waitForAction(page, summary, state) {
  return page.locator(`#log li[data-state=${state}]`, { hasText: summary }).waitFor();
}

async function readGold() {
  const text = await page.locator("#gold", { hasText: /\d/ }).textContent();
  return Number(text.replaceAll(",", ""));
}

function waitForGold(expected) {
  return page.locator(`#gold:text-is("${expected.toLocaleString("en-US")}")`).waitFor();
}

async function readActor(page) {
  return (await page.locator("#location", { hasText: "Character" }).textContent()).split(" ")[1];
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
  return page.waitForFunction(isThere, { id, ...position });
}

async function moveCharacter(owner, position) {
  await submitAction(owner, { kind: "move", ...position });
  await waitForPosition(await readActor(owner), position);
}

async function runAction(button, amount) {
  await page.fill("#amount", String(amount));
  await page.click(button);
}

test("a payment, a theft and a trade with a bot go from provisional to saved", async () => {
  const gold = await readGold();
  await runAction("#pay", 25);
  await waitForAction(page, "Pay 25 gold", "provisional");
  await runAction("#steal", 7);
  await waitForAction(page, "Steal up to 7 gold", "provisional");
  await runAction("#trade", 100);
  await waitForGold(gold - 25 + 7 + 100);
  await createSnapshot();
  for (const summary of ["Pay 25 gold", "Steal up to 7 gold", "an item for 100 gold"]) {
    await waitForAction(page, summary, "saved");
  }
});

test("a payment beyond the balance is shown as failed", async () => {
  await runAction("#pay", 999_999);
  await waitForAction(page, "Pay 999999 gold", "provisional");
  await createSnapshot();
  await waitForAction(page, "Pay 999999 gold", "failed");
});

test("the character walks to another server", async () => {
  await page.keyboard.down("ArrowRight");
  await page.locator("#location", { hasText: "zone 6, on server-1" }).waitFor();
  await page.keyboard.up("ArrowRight");
  await createSnapshot();
  await page.locator("#steps li[data-state=saved]").first().waitFor();
});

test("a killed server loses the provisional payment and returns its gold", async () => {
  const gold = await readGold();
  await runAction("#pay", 40);
  await waitForGold(gold - 40);
  await page.click("#kill");
  await waitForAction(page, "Pay 40 gold", "lost");
  await waitForGold(gold);
  await page.locator("#notice", { hasText: "rolled back" }).waitFor();
  // The page still plays in the new generation.
  await runAction("#pay", 5);
  await waitForGold(gold - 5);
  if (SCREENSHOT_PATH) await page.screenshot({ path: SCREENSHOT_PATH });
});

test("an error message that contains markup is shown as text", async () => {
  const body = "<b>markup</b>";
  await page.route("**/kill", (route) => route.fulfill({ status: 503, body }));
  await page.click("#kill");
  await page.locator("#notice", { hasText: body }).waitFor();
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
  for (let count = 0; count < 3; count++) await page.keyboard.press("ArrowRight");
  await waitForPosition(actor, { x: 202.5, y: 190 });
  assert.match(await page.textContent("#location"), /zone 3,/);
  await page.keyboard.press("ArrowRight");
  await page.locator("#location", { hasText: "zone 6," }).waitFor();
});

test("a click selects the nearest character, and a closed tab's character leaves", async () => {
  const center = { x: 150.3, y: 150.3 };
  await moveCharacter(page, center);
  const neighbors = [];
  for (const offset of [0.5, 1]) {
    const tab = await openPage();
    const position = { x: center.x + offset, y: center.y };
    await moveCharacter(tab, position);
    neighbors.unshift({ tab, offset, position, id: await readActor(tab) });
  }
  const { width, height } = await page.locator("#scene").boundingBox();
  for (const { offset, id } of neighbors) {
    await page.mouse.click(width / 2 + offset * PIXELS_PER_UNIT, height / 2);
    await page.locator(`#target:text-is("Character ${id}")`).waitFor();
  }

  await Promise.all(neighbors.map(({ tab }) => tab.close()));
  for (const { id } of neighbors) {
    await page.waitForFunction((id) => !gameScene.characters.has(id), id);
  }
  // A new tab of the same browser resumes the character where it was.
  const [{ tab, id, position }] = neighbors;
  await openTab(tab.context());
  await waitForPosition(id, position);
  await tab.context().close();
});

test("each open offer has a button, and only an accepted one is shown as saved", async () => {
  const buyer = await openTab(page.context());
  const buyerId = await readActor(buyer);
  await moveCharacter(page, { x: 120.3, y: 120.3 });
  await moveCharacter(buyer, { x: 120.3, y: 120.3 });
  await page.locator(`#target:text-is("Character ${buyerId}")`).waitFor();
  const getButton = (price) => buyer.locator("#offers button", { hasText: `for ${price} gold` });
  for (const price of [11, 12]) {
    await runAction("#trade", price);
    await waitForAction(page, `an item for ${price} gold`, "open");
  }
  await createSnapshot();
  await buyer.reload();
  await getButton(11).click();
  await page.locator("#log li", { hasText: /for 11 gold\s*accepted/ }).waitFor();
  await createSnapshot();
  await waitForAction(page, "an item for 11 gold", "saved");
  await waitForAction(page, "an item for 12 gold", "open");

  // A cancellation runs the same handler as the expiry after 30 s.
  const offer = await getButton(12).getAttribute("value");
  await submitAction(page, { kind: "trade_cancel", offer });
  await getButton(12).waitFor({ state: "detached" });
  await page.locator("#log li", { hasText: "the item is back" }).waitFor();
  await createSnapshot();
  await waitForAction(page, "an item for 12 gold", "expired");
  await buyer.close();
});

test("in a split zone the page names the server of the character's cell", async () => {
  await runWorldcut("zone", "split", "3");
  const [{ cells }] = JSON.parse((await runWorldcut("status", "--json")).stdout).split_zones;
  for (const { x, y, server } of cells) {
    const center = { x: (x[0] + x[1]) / 2, y: (y[0] + y[1]) / 2 };
    await moveCharacter(page, center);
    await page.locator("#location", { hasText: `zone 3, on ${server}` }).waitFor();
    const isDrawn = ([center, name]) => `server-${gameScene.findCell(center).server}` === name;
    await page.waitForFunction(isDrawn, [center, server]);
  }
});

test("the instructions stay in a narrow window", async () => {
  for (const width of [900, 360]) {
    await page.setViewportSize({ width, height: 760 });
    assert.ok(await page.isVisible("#help"));
  }
});

test("the page reports a stopped demo, and resumes its character after a restart", async () => {
  const actor = await readActor(page);
  const { gold } = await submitAction(page, { kind: "inspect" });
  assert.equal(await stopDemo(), 0);
  const notice = page.locator("#notice", { hasText: "The demo has stopped" });
  await notice.waitFor();
  await startDemo();
  await notice.waitFor({ state: "hidden" });
  const loot = await submitAction(page, { kind: "loot" });
  await waitForGold(gold + loot.gold);

  const newLogin = await fetch(new URL("api/login", url), { method: "POST" });
  assert.notEqual((await newLogin.json()).actor, actor);
  await page.reload();
  assert.equal(await readActor(page), actor);
  await waitForGold(gold + loot.gold);
});
