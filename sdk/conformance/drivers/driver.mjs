// Runs the TypeScript SDK under the conformance suite; see ../harness.py.

import { createInterface } from "node:readline";

import { Client } from "../../typescript/dist/client.js";

const report = (event, fields) => console.log(JSON.stringify({ event, ...fields }));
const describeResult = (result) =>
  result ? { value: result.value ?? null, error: result.error?.code ?? null } : null;

async function followAction(id, handle) {
  report("result", { id, action_id: handle.id, result: describeResult(await handle.result) });
  const { status, result } = await handle.outcome;
  report("outcome", { id, status, result: describeResult(result) });
  if (!result) return;
  const { start_epoch, value_error } = result;
  report("details", { id, start_epoch, value_error: value_error?.code ?? null });
}

function subscribe(client, id, { name, object, first_key: firstKey, last_key: lastKey }) {
  const onChanges = (changes) => {
    const all_rows = Object.fromEntries(subscription.rows);
    report("changes", { id, ...changes, all_rows, error: changes.error?.code ?? null });
  };
  const subscription = client.subscribe({ name, object, firstKey, lastKey, onChanges });
  return subscription;
}

const { gateways, token, resubmit_lost, has_infinite_timeouts } = JSON.parse(process.argv[2]);
try {
  const client = await Client.connect({
    gateways,
    token,
    resubmitLost: resubmit_lost,
    ...(has_infinite_timeouts && { connectTimeoutMs: Infinity, silenceTimeoutMs: Infinity }),
    onOutcome: ({ action_id, outcome: { status, result }, restored = null }) =>
      report("stream", { action_id, status, result: describeResult(result), restored }),
    onSync: ({ generation, restored, history_lost }) => {
      if (history_lost) report("history_lost");
      report("sync", { generation, restored: restored ?? null });
    },
    onUpdate: (update) => report("update", { update }),
  });
  client.closed.then(({ code }) => report("closed", { code }));
  let [id, last] = [0, undefined];
  const subscriptions = new Map();
  for await (const line of createInterface({ input: process.stdin })) {
    if (line === "reread") {
      const { status } = await last.outcome;
      report("reread", { status, has_result: (await last.result) !== undefined });
    } else if (line.startsWith("input ")) {
      report("input", { id, number: client.sendInput(JSON.parse(line.slice(6))) });
    } else if (line.startsWith("subscribe ")) {
      subscriptions.set(id, subscribe(client, id, JSON.parse(line.slice(10))));
    } else if (line.startsWith("unsubscribe ")) {
      subscriptions.get(Number(line.split(" ")[1])).close();
    } else if (line.startsWith("forget ")) {
      client.forgetOutcomesBefore(Number(line.split(" ")[1]));
    } else {
      const { id: actionId, result, outcome } = client.submit(JSON.parse(line));
      followAction(id, (last = { id: actionId, result, outcome }));
    }
    id += 1;
  }
  client.close();
} catch (error) {
  report("closed", { code: error.code ?? `${error}`, retry_after_ms: error.retryAfterMs });
}
