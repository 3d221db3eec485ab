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

let directory, demo, demoExit, browser, url, page;
const pageErrors = [];

before(async () => {
  directory = await mkdtemp(join(tmpdir(), "worldcut-browser-"));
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
  const args = ["--disable-gpu", "--disable-quic"];
  browser = await chromium.launch({ executablePath: CHROMIUM_BINARY, args });
  page = await openPage();
});

after(async () => {
  await browser?.close();
  demo.kill("SIGINT");
  const [exitCode] = await demoExit;
  await rm(directory, { recursive: true });
  assert.deepEqual(pageErrors, []);
  assert.equal(exitCode, 0);
});

/** Returns a page whose character is at its start, with another character in sight. */
async function openPage() {
  const page = await browser.newPage({ viewport: { width: 1280, height: 760 } });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => pageErrors.push(error));
  await page.goto(url);
  await waitForAction(page, "Enter the world", "provisional");
  await page.locator("#location", { hasText: "zone 3, on server-0" }).waitFor();
  await page.locator("#pay:enabled").waitFor();
  return page;
}

function createSnapshot() {
  return promisify(execFile)(WORLDCUT_BINARY, ["--dir", directory, "snapshot", "create"]);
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
