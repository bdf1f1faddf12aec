import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Outcome } from "../src/index.js";

function createClient(answer: (url: string, body: string) => Response): Client {
  const send: typeof fetch = async (url, init) => answer(String(url), String(init?.body ?? ""));
  return new Client({ endpoints: ["https://a.invalid"], token: "t", fetch: send, attemptTimeoutMs: Infinity });
}

test("a write under a new key is the request as it was at the call", async () => {
  const sent: { idempotency_key?: string }[] = [];
  const headers = { Date: new Date(Date.now() - 3_600_000).toUTCString() };
  const client = createClient((_, body) => {
    const misdated = { outcome: "OUTCOME_ERROR", error: { code: "key_in_future" } };
    return Response.json(sent.push(JSON.parse(body)) === 1 ? misdated : { outcome: "OUTCOME_OK" }, { headers });
  });
  const amount = { asset: "gold", quantity: 1n };
  const request = { player: "europe:1", operation: { case: "mint" as const, value: { amounts: [amount] } } };
  const options: { signal?: AbortSignal } = {};
  const write = client.write(request, options);
  [request.player, amount.quantity, options.signal] = ["europe:2", 2n, AbortSignal.abort()];
  await write;
  assert.notEqual(sent[0]?.idempotency_key, sent[1]?.idempotency_key);
  assert.deepEqual({ ...sent[1], idempotency_key: "" }, { ...sent[0], idempotency_key: "" });
});

test("a stream has the request as it was at the call", async () => {
  const sent: string[] = [];
  const client = createClient((url, body) => {
    sent.push(url + body);
    return new Response('{"result":{"cursor":"1","is_last":true}}\n');
  });
  const [players, regions] = [["europe:1"], ["europe"]];
  const streams = [client.streamEvents({ players }), client.exportLedger({ regions })];
  [players[0], regions[0]] = ["oceania:1", "oceania"];
  for (const stream of streams) {
    for await (const _ of stream) {
    }
  }
  assert.deepEqual(
    sent.map((text) => text.includes("europe")),
    [true, true],
  );
});

test("a read with a long URL is sent in a batch, or else is invalid at once", async () => {
  for (const mayBatch of [true, false]) {
    const client = createClient((url) => {
      if (!url.endsWith("/v1/batch")) {
        return new Response("431 Request Header Fields Too Large", { status: 431 });
      }
      return mayBatch
        ? new Response('{"result":{"read_ids":[0],"reads":[{"listing_page":{}}]}}\n')
        : Response.json({ outcome: "OUTCOME_ERROR", error: { code: "permission_denied" } }, { status: 403 });
    });
    const search = client.searchListings({ currency: "gold", name: "x".repeat(30_000) });
    await (mayBatch ? search : assert.rejects(search, { outcome: Outcome.ERROR, code: "invalid_argument" }));
  }
});
