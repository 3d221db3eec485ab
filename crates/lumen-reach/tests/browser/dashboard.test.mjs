/** Uses the dashboard over HTTPS, in Chromium with touch input and in Firefox with a mouse. `scripts/test-browser` runs this file. */

import assert from "node:assert/strict";
import { mkdtemp, readFile, rm, statfs, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { createCertificate, launchBrowser, openPage, pageErrors, pressElement, runCommand, runWithPausedNodes, waitForMatch } from "./support.mjs";

const { DASHBOARD_SCREENSHOT_PATH } = process.env;
const WORKLOAD_PATH = fileURLToPath(new URL("../cli/workload.toml", import.meta.url));
const TMPFS_PATH = "/dev/shm";
const MIN_FREE_BYTES = 2 ** 30;

let directory, url;
const [browsers, pages] = [[], []];

const runWorldcut = (...args) => runCommand(directory, ...args);

/** Prefers tmpfs, because the stalls of a shared disk can delay snapshots more than the faults that these tests inject. */
async function findParentDirectory() {
  const { bavail, bsize } = await statfs(TMPFS_PATH);
  return bavail * bsize >= MIN_FREE_BYTES ? TMPFS_PATH : tmpdir();
}

before(async () => {
  directory = await mkdtemp(join(await findParentDirectory(), "worldcut-dashboard-"));
  const { certificate, key } = await createCertificate(directory);
  const overrides = [`manager.tls_certificate=${certificate}`, `manager.tls_key=${key}`, "cluster.machines=3", "manager.balance=false"];
  url = (await runWorldcut("up", "--detach", "--workload", WORKLOAD_PATH, ...overrides.flatMap((it) => ["--set", it]))).dashboard;
  for (const name of ["chromium", "firefox"]) {
    browsers.push(await launchBrowser(name, { width: 1280, height: 1400, hasTouch: name === "chromium" }));
    pages.push(await openPage(browsers.at(-1), url));
  }
});

after(async () => {
  await Promise.all(browsers.map((browser) => browser.close()));
  await runWorldcut("down");
  await rm(directory, { recursive: true });
  assert.deepEqual(pageErrors, []);
});

const forEachPage = (action) => Promise.all(pages.map(action));
const waitForText = (selector, pattern) => forEachPage((page) => waitForMatch(page, selector, pattern));
const pressInEachPage = (selector, fractions) => forEachPage((page) => pressElement(page, selector, fractions));

const runWhilePaused = (isTarget, action) => runWithPausedNodes(directory, isTarget, action);

test("a non-Latin token is refused, and a link's token signs an open page in", async () => {
  await waitForText("#state", /signed out/);
  await forEachPage((page) => page.type("#login input", "пароль"));
  await pressInEachPage("#login button");
  await waitForText("#problems", /token is not valid/);
  const token = await readFile(join(directory, "credentials/admin-token"), "utf8");
  await forEachPage((page) => page.evaluate((token) => void (location.hash = `token=${token}`), token));
  await waitForText("#state", /running/);
});

test("the page warns of an expiring certificate, and lists a named snapshot", async () => {
  await waitForText("#problems", /manager.tls_certificate of manager-.* expires at/);
  await runWorldcut("snapshot", "create", "--name", "<b>before-patch</b>");
  await waitForText("#retained", /<b>before-patch<\/b>/);
});

test("an object's page has its holdings and transfers, and links to a counterparty", async () => {
  await runWorldcut("repair", "mint", "0", "--amount", "1000", "--currency", "7");
  await runWorldcut("repair", "move", "0", "--to", "1", "--amount", "30", "--currency", "7");
  await forEachPage(async (page) => {
    await page.type("header input", "0");
    await Promise.all([page.waitForNavigation(), page.keyboard.press("Enter")]);
  });
  await waitForText("#holdings", /Currency 7\s+970/);
  await waitForText("#transfers", /send request\s+1\s+-30 of currency 7.*operator[^]*mint reason 65535\s+\+1,000 of currency 7/);
  await forEachPage((page) => Promise.all([page.waitForNavigation(), pressElement(page, "#transfers a")]));
  await waitForText("#transfers", /receive request\s+0\s+\+30 of currency 7/);
  await forEachPage((page) => page.goto(url));
  await waitForText("#state", /running/);
});

/** Opens the page of object 0 in a new tab, whose first requests get `responses`, each a status and a body. */
async function openMockedObject(responses) {
  const page = await openPage(browsers[0], "about:blank");
  await page.emulateTimezone("Asia/Tokyo");
  await page.evaluateOnNewDocument((responses) => {
    window.fetch = async () => {
      const [status, body] = responses.shift();
      return Response.json(body, { status });
    };
  }, responses);
  await page.goto(`${url}/object?id=0`);
  return page;
}

const MOCK_RECORD = { unix_time_ms: Date.UTC(2027, 0, 2, 3, 4, 5), epoch: 1, kind: "mint", reason: null, gold: 1, currencies: {}, items: [] };
const MOCK_REPORT = { snapshot: 1, object: null, records: [MOCK_RECORD], gaps: [], comparison_note: "" };

test("an object's page lists escrow apart from the holdings", async () => {
  const escrow = { 4: { gold: 30, items: ["6"] }, 5: { gold: 0, items: [], currencies: { 7: 2 } } };
  const object = { kind: "character", shard: 0, server: "server-0", gold: 100, items: ["5", "6"], currencies: { 7: 9 }, escrow };
  const page = await openMockedObject([[200, { ...MOCK_REPORT, object }]]);
  const [holdings] = await waitForMatch(page, "#holdings", /Gold[^]*/);
  assert.match(holdings, /^Gold\s+70\s+Currency 7\s+7\s+Items\s+5\s+Escrow 4\s+30 gold, item 6\s+Escrow 5\s+2 of currency 7$/);
  await page.close();
});

test("an object's page has its times in UTC", async () => {
  const page = await openMockedObject([[200, MOCK_REPORT]]);
  const [time] = await waitForMatch(page, "#transfers td", /.*2027.*/);
  assert.match(time, /^2 Jan 2027, 03:04:05 UTC$/);
  await page.close();
});

test("an object's page retries after an outage, and reaches its oldest record", async () => {
  const records = Array.from({ length: 1001 }, (_, index) => ({ ...MOCK_RECORD, epoch: index + 1 }));
  const page = await openMockedObject([[503, { error: "no leader" }], [200, { ...MOCK_REPORT, records }]]);
  await waitForMatch(page, "#count", "the newest 1,000 of 1,001");
  await page.$eval("#older", (button) => button.click());
  await waitForMatch(page, "#transfers tr:last-child td:nth-child(2)", /^1$/);
  await page.close();
});

test("after Back, an object's page shows that a restore has revoked a transfer", async () => {
  const { id } = await runWorldcut("snapshot", "create");
  await runWorldcut("repair", "mint", "0", "--amount", "444", "--currency", "8");
  const token = await readFile(join(directory, "credentials/admin-token"), "utf8");
  // Puppeteer loses track of a Firefox tab that returns from the back/forward cache.
  const page = await openPage(browsers[0], `${url}/object?id=0#token=${token}`);
  await waitForMatch(page, "#transfers tr", /444 of currency 8/);
  await page.goto(url);
  await runWorldcut("snapshot", "restore", `${id}`);
  await page.evaluate(() => void setTimeout(() => history.back()));
  let text;
  // A read fails while the document is being replaced.
  const readTransfers = () => page.$eval("#transfers", (list) => list.checkVisibility() && list.innerText).catch(() => "");
  for (let attempt = 0; !(text = await readTransfers()); attempt++) {
    assert.ok(attempt < 600, "the page shows no transfers");
    await sleep(100);
  }
  assert.match(text, /444 of currency 8.*revoked/);
  await page.close();
});

test("a refresh keeps the selection in a table", async () => {
  const [page] = pages;
  const name = "<b>before-patch</b>";
  await page.$$eval("#retained td", (cells, name) => getSelection().selectAllChildren(cells.find((cell) => cell.textContent === name)), name);
  // The new row goes above the selected one.
  await runWorldcut("snapshot", "create", "--name", "after-selection");
  await waitForMatch(page, "#retained", /after-selection/);
  assert.equal(await page.evaluate(() => getSelection().toString()), name);
});

test("a server that is paused now and then heads the machines that snapshots wait for", async () => {
  const { pid, machine } = (await runWorldcut("status")).nodes.find((node) => node.name === "server-2");
  let isFinished = false;
  const pauseRepeatedly = async () => {
    while (!isFinished) {
      process.kill(pid, "SIGSTOP");
      await sleep(400);
      process.kill(pid, "SIGCONT");
      await sleep(900);
    }
  };
  const pattern = new RegExp(`^${machine}\\tserver-2\\t.*\\t[3-9]\\d\\d ms\\t`);
  await Promise.all([pauseRepeatedly(), waitForText("#awaited tbody", pattern).finally(() => (isFinished = true))]);
});

test("no figure's text is cut off", async () => {
  const listOverflowing = (figures) => figures.filter((it) => it.scrollWidth > it.clientWidth).map((it) => it.innerText);
  await forEachPage(async (page) => assert.deepEqual(await page.$$eval(".figure", listOverflowing), []));
});

test("a header sorts its table in both directions", async () => {
  for (const expected of [/^server-3/, /^server-0/]) {
    await pressInEachPage("#servers th button");
    await waitForText("#servers tbody", expected);
  }
});

test("each cell of a split zone names its own shard and server", async () => {
  await runWorldcut("zone", "split", "0");
  const getFraction = ([min, max]) => (min + max) / 2 / 400;
  const { cells } = (await runWorldcut("status")).split_zones[0];
  // A page that lists this snapshot has the split too.
  await runWorldcut("snapshot", "create", "--name", "after-split");
  await waitForText("#retained", /after-split/);
  for (const { x, y, shard, server } of cells) {
    await pressInEachPage("#map", [x, y].map(getFraction));
    await waitForText("#map-details", new RegExp(`zone 0, in shard ${shard} on ${server}:`));
  }
});

test("the details of a zone follow its shard to another server, without a pointer event", async () => {
  await pressInEachPage("#map", [0.9, 0.9]);
  const [, shard, server] = await waitForMatch(pages[0], "#map-details", /^Shard (\d+) on (server-\d):/);
  await runWorldcut("server", "drain", server);
  await waitForText("#map-details", new RegExp(`^Shard ${shard} on (?!${server})server-\\d:`));
  await runWorldcut("server", "undrain", server);
});

test("paused stores are shown as such, and the state says that nothing is saved", async () => {
  await runWhilePaused((node) => node.role === "store", async () => {
    await waitForText("#state", /not saving/);
    await waitForText("#nodes", /stores 0\/3/);
  });
  await waitForText("#state", /running/);
});

test("without a quorum the values are marked with their age, and other managers are linked", async () => {
  await runWhilePaused((node) => node.role === "manager" && node.url !== url, async () => {
    await waitForText("#state", /no leader/);
    await waitForText(".stale .age", /^\d+ s old$/);
    await waitForText("#nodes", /servers unknown/);
    await waitForText("#managers", /manager-2 \(127/);
  });
  await waitForText("#state", /running/);
  await runWhilePaused((node) => node.url === url, () => waitForText("#state", /no answer/));
  await waitForText("#state", /running/);
});

test("a double click kills one server, and every rollback is listed with its date", async () => {
  assert.ok(await pages[0].$("#kill[hidden]"));
  await writeFile(join(directory, "run/demo"), "");
  const [page, requests] = [pages[0], []];
  page.on("request", (request) => request.url().endsWith("/kill") && requests.push(request));
  await (await page.waitForSelector("#kill", { visible: true })).click({ count: 2 });
  await waitForText("#rollbacks", /server-\d (exited|restarted)/);
  await waitForMatch(page, "#kill-result", /^Killed server-\d/);
  assert.equal(requests.length, 1);
  if (DASHBOARD_SCREENSHOT_PATH) await page.screenshot({ path: DASHBOARD_SCREENSHOT_PATH });

  const { id } = await runWorldcut("snapshot", "create");
  for (let count = 0; count < 7; count++) await runWorldcut("snapshot", "restore", `${id}`);
  await waitForText("#rollbacks tbody", /(\d+ \w+ \d{4}, .*\n?){9}/);
});

test("a world without changes is idle and saved", async () => {
  await runWorldcut("down");
  await waitForText("#state", /unreachable/);
  await runWorldcut("up", "--detach", "--set", "load.simulation_messages_per_s=0", "--set", "load.migrations_per_min=0");
  await waitForText("#state", /idle, all saved/);
});

test("a follower judges the age of a snapshot by the leader's interval", async () => {
  await runWorldcut("down");
  await runWorldcut("up", "--detach", "--set", "load.simulation_messages_per_s=100", "--set", "snapshot.interval_ms=3600000");
  const follower = (await runWorldcut("status")).nodes.find((node) => node.role === "manager" && !node.leader);
  const path = join(directory, "worldcut.toml");
  await writeFile(path, (await readFile(path, "utf8")).replace("3600000", "20"));
  for (const verb of ["stop", "start"]) await runWorldcut("node", verb, follower.name);
  for (let count = 0; !((await runWorldcut("status")).milliseconds_since_snapshot > 3_000); count++) {
    assert.ok(count < 300, "snapshots complete despite the interval");
    await sleep(200);
  }
  const token = await readFile(join(directory, "credentials/admin-token"), "utf8");
  const page = await openPage(browsers[0], `${follower.url}/#token=${token}`);
  const [state] = await waitForMatch(page, "#state", /running|not saving/);
  assert.equal(state, "running");
});
