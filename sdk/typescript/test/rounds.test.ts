import assert from "node:assert/strict";
import { test } from "node:test";
import { RoundSchedule } from "../src/rounds.js";

test("batches are due before each announced round, until the announcement ends", () => {
  const rounds = new RoundSchedule();
  const listDelays = (...times: number[]) => times.map((now) => rounds.getSendDelayMs(now));
  assert.deepEqual(listDelays(1000), [undefined]);
  rounds.observeMessage({ round_interval_us: 12500, send_delay_us: 7000 }, 1000);
  assert.deepEqual(listDelays(1000, 1006, 1250), [5, 11.5, undefined]);
  for (const message of [{}, { round_interval_us: 1_000_000 }]) {
    rounds.observeMessage(message, 1000);
    assert.deepEqual(listDelays(1000), [undefined]);
  }
});
