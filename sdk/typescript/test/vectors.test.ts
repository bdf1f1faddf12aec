import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Client, deriveKey } from "../src/index.js";

const vectors: {
  derived_keys: { event_time_ms: number; event_id: string; key: string }[];
  token_merges: { first: string; second: string; merged: string }[];
} = JSON.parse(readFileSync(new URL("../../../test-vectors.json", import.meta.url), "utf8"));

test("deriveKey matches the test vectors", async () => {
  assert.ok(vectors.derived_keys.length > 0);
  for (const { event_time_ms, event_id, key } of vectors.derived_keys) {
    assert.equal(await deriveKey(new Date(event_time_ms), event_id), key);
  }
});

test("mergeToken matches the test vectors", () => {
  assert.ok(vectors.token_merges.length > 0);
  for (const { first, second, merged } of vectors.token_merges) {
    const session = new Client({ endpoints: ["https://a.invalid"], token: "t" }).newSession();
    session.mergeToken(first);
    session.mergeToken(second);
    assert.equal(session.getToken(), merged);
  }
});
