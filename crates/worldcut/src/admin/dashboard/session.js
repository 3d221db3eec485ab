// Keeps the admin token for all pages of a tab, and sends it with each request.

import { getElement } from "./format.js";

const REQUEST_TIMEOUT_MS = 10_000;

export async function sendRequest(path, method = "GET") {
  const token = sessionStorage.token ?? "";
  // `fetch` refuses a header with a character above U+00FF, so the token goes as its UTF-8 bytes.
  const bytes = new TextEncoder().encode(token.replace(/\p{Cc}/gu, " "));
  const headers = { Authorization: `Bearer ${String.fromCharCode(...bytes.slice(0, 4096))}` };
  const response = await fetch(path, { method, headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw Object.assign(new Error((await response.json()).error), { status: response.status });
  return response;
}

/** A link can carry the token in its fragment, which is never sent to a server. */
function readLinkToken() {
  const token = new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B")).get("token");
  if (!token) return;
  sessionStorage.token = token.trim();
  history.replaceState(null, "", location.pathname + location.search);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = event.target.token.value.trim();
  event.target.reset();
});
// The back/forward cache keeps a page with the values that it had when the user left it.
addEventListener("pagehide", () => (document.querySelector("main").hidden = true));
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
addEventListener("hashchange", readLinkToken);
readLinkToken();
