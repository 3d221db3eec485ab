/** Calls `demo`, and chooses this tab's character. */

/** Another cluster's page may get the same port, but never the same path. */
const STORAGE_KEY = `${location.pathname}actors`;
/** How long a reloaded tab waits until its previous document has released the character. */
const RELOAD_TIMEOUT_MS = 1_000;

export async function callApi(method, path) {
  const response = await fetch(`api/${path}`, { method, cache: "no-store" });
  if (!response.ok) throw new Error((await response.text()) || response.statusText);
  return response;
}

/** Returns whether this tab got the lock on `actor`, which it then holds until it closes. */
function lockActor(actor, options) {
  return new Promise((resolve) => {
    const holdLock = (lock) => (lock ? new Promise(() => resolve(true)) : resolve(false));
    navigator.locks.request(STORAGE_KEY + actor, options, holdLock).catch(() => resolve(false));
  });
}

const listKnownActors = () => JSON.parse(localStorage.getItem(STORAGE_KEY)) ?? [];

/** Returns this tab's last character, or else one of this browser's that no tab plays. */
async function findFreeActor() {
  const lastActor = sessionStorage.getItem(STORAGE_KEY);
  const signal = AbortSignal.timeout(RELOAD_TIMEOUT_MS);
  if (lastActor && (await lockActor(lastActor, { signal }))) return lastActor;
  for (const actor of listKnownActors()) {
    if (await lockActor(actor, { ifAvailable: true })) return actor;
  }
}

/** Returns `{actor, token, gateways}`. */
export async function logIn() {
  const actor = await findFreeActor();
  const login = await (await callApi("POST", actor ? `login/${actor}` : "login")).json();
  if (login.actor !== actor) {
    await lockActor(login.actor, { ifAvailable: true });
    const others = listKnownActors().filter((known) => known !== actor);
    localStorage.setItem(STORAGE_KEY, JSON.stringify([...others, login.actor]));
  }
  sessionStorage.setItem(STORAGE_KEY, login.actor);
  return login;
}
