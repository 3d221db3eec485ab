/** What the tests of both pages share. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import puppeteer from "puppeteer-core";

export const { WORLDCUT_BINARY, CHROMIUM_BINARY, FIREFOX_BINARY } = process.env;
const TIMEOUT_MS = 60_000;
const LAUNCH_OPTIONS = {
  // Chromium's sandbox does not start as root.
  chromium: { executablePath: CHROMIUM_BINARY, args: ["--disable-gpu", "--disable-quic", ...(process.getuid() ? [] : ["--no-sandbox"])] },
  firefox: { browser: "firefox", executablePath: FIREFOX_BINARY },
};

/** The uncaught errors of every page from `openPage`. */
export const pageErrors = [];

const runProgram = promisify(execFile);

export async function runCommand(directory, ...args) {
  const { stdout } = await runProgram(WORLDCUT_BINARY, ["--json", "--dir", directory, ...args]);
  return JSON.parse(stdout);
}

/** Runs `action` while the nodes for which `isTarget` holds are stopped by SIGSTOP. */
export async function runWithPausedNodes(directory, isTarget, action) {
  const pids = (await runCommand(directory, "status")).nodes.filter(isTarget).map((node) => node.pid);
  pids.forEach((pid) => process.kill(pid, "SIGSTOP"));
  return action().finally(() => pids.forEach((pid) => process.kill(pid, "SIGCONT")));
}

/** Returns the paths of a self-signed certificate that expires in 10 days, and of its key. */
export async function createCertificate(directory) {
  const [certificate, key] = ["public.pem", "public.key"].map((name) => join(directory, name));
  const request = "req -x509 -newkey rsa:2048 -nodes -days 10 -subj /CN=localhost".split(" ");
  await runProgram("openssl", [...request, "-out", certificate, "-keyout", key]);
  return { certificate, key };
}

export function launchBrowser(name, defaultViewport) {
  return puppeteer.launch({ ...LAUNCH_OPTIONS[name], defaultViewport, acceptInsecureCerts: true, timeout: TIMEOUT_MS });
}

/** Opens `url` in a window of its own, since a background tab draws no frames. */
export async function openPage(context, url) {
  const page = await context.newPage({ type: "window" });
  page.setDefaultTimeout(TIMEOUT_MS);
  // Firefox also reports its own log entry for a WebSocket that was refused or interrupted.
  page.on("pageerror", (error) => /connection to .*wss?:\/\//.test(error.message) || pageErrors.push(error));
  await page.goto(url);
  return page;
}

/** Waits until the text of a visible element of `selector` matches `pattern`, and returns the match. */
export async function waitForMatch(page, selector, pattern) {
  const listTexts = (selector) => [...document.querySelectorAll(selector)].filter((it) => it.checkVisibility()).map((it) => it.innerText);
  for (const deadline = Date.now() + TIMEOUT_MS; ; await sleep(50)) {
    const texts = await page.evaluate(listTexts, selector);
    const match = texts.map((text) => text.match(pattern)).find(Boolean);
    if (match) return match;
    assert.ok(Date.now() < deadline, `${selector} does not match ${pattern}: ${JSON.stringify(texts)}`);
  }
}

/**
 * Runs in the page. Puppeteer also calls an element visible that is scrolled out of its container.
 * Only a row of offers or bids may hide a control.
 */
function scrollToPoint(element, [xFraction, yFraction]) {
  if (element.closest("#offers, #own-bids")) element.scrollIntoView({ block: "nearest", inline: "nearest" });
  const { left, top, width, height } = element.getBoundingClientRect();
  const [x, y] = [left + xFraction * width, top + yFraction * height];
  if (!element.contains(document.elementFromPoint(x, y))) throw new Error(`a press at ${x}, ${y} would miss ${element.outerHTML}`);
  return { x, y };
}

/** `touchscreen.tap` waits for the page between the two events, so a stall would turn the tap into a long press. */
async function tapPoint(page, point) {
  const session = await page.createCDPSession();
  const events = [{ type: "touchStart", touchPoints: [point] }, { type: "touchEnd", touchPoints: [] }];
  await Promise.all(events.map((event) => session.send("Input.dispatchTouchEvent", event)));
  await session.detach();
}

/** Firefox counts the clicks at one point until the mouse moves, or until a timer fires, which can be late. */
async function clickPoint(page, { x, y }) {
  await page.mouse.move(x - 1, y);
  await page.mouse.click(x, y);
}

/** Taps an element on a touch screen, and else clicks it, at the given fractions of its width and height. */
export async function pressElement(page, selector, fractions = [0.5, 0.5]) {
  const point = await (await page.waitForSelector(selector, { visible: true })).evaluate(scrollToPoint, fractions);
  await (page.viewport().hasTouch ? tapPoint : clickPoint)(page, point);
}
