import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, newKey, Outcome } from "../src/index.js";

const HOUR_MS = 3_600_000;
const request = { player: "europe:1", operation: { case: "createPlayer", value: {} } } as const;

test("generated keys follow the nodes' clock", async () => {
  for (const [offsetMs, code] of [
    [-HOUR_MS, "key_in_future"],
    [48 * HOUR_MS, "key_expired"],
  ] as const) {
    let requestCount = 0;
    const send: typeof fetch = async (_, init) => {
      requestCount++;
      const [key, now] = [JSON.parse(String(init?.body)).idempotency_key as string, Date.now() + offsetMs];
      const isCurrent = Math.abs(Number.parseInt(key.replace("-", "").slice(0, 12), 16) - now) < HOUR_MS / 12;
      const body = isCurrent ? { outcome: "OUTCOME_OK" } : { outcome: "OUTCOME_ERROR", error: { code } };
      return Response.json(body, { headers: { Date: new Date(now).toUTCString() } });
    };
    const createClient = () => new Client({ endpoints: ["https://a.invalid"], token: "t", fetch: send });
    const client = createClient();
    assert.equal((await client.write(request)).outcome, Outcome.OK);
    assert.equal((await client.write(request)).outcome, Outcome.OK);
    assert.equal(requestCount, 3);
    await assert.rejects(createClient().write({ ...request, idempotencyKey: newKey() }), { code });
  }
});

test("a key is not replaced after an attempt that may have taken effect", async () => {
  const bodies = [{ outcome: "OUTCOME_UNKNOWN" }, { outcome: "OUTCOME_ERROR", error: { code: "key_in_future" } }];
  const headers = { Date: new Date(Date.now() - HOUR_MS).toUTCString() };
  const send: typeof fetch = async () => Response.json(bodies.shift() ?? { outcome: "OUTCOME_OK" }, { headers });
  const client = new Client({ endpoints: ["https://a.invalid"], token: "t", fetch: send });
  await assert.rejects(client.write(request), { outcome: Outcome.UNKNOWN });
});
