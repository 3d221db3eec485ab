// Prints what the TypeScript SDK returns for each step of the vectors; see ../test_timeouts.py.

import { readFileSync } from "node:fs";

import { Timeouts } from "../../typescript/dist/timeouts.js";

for (const { silence_timeout_ms, steps } of JSON.parse(readFileSync(process.argv[2], "utf8"))) {
  const timeouts = new Timeouts(silence_timeout_ms);
  for (const { call, now_ms, kind, byte_count = 0 } of steps) {
    const method = call.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
    console.log(JSON.stringify(timeouts[method](now_ms, kind, byte_count) ?? null));
  }
}
