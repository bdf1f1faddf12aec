import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../src/index.js";

test("the default timeout lasts while a burst of reads gets responses", async () => {
  const readCount = 22;
  let answeredCount = 0;
  // Each response takes 500 ms, as a large one does on a slow link or in a busy process.
  const send: typeof fetch = async (_, init) => {
    const { read_ids: ids } = JSON.parse(String(init?.body)) as { read_ids: number[] };
    const pull = async (controller: ReadableStreamDefaultController) => {
      await sleep(500);
      const message = { result: { read_ids: [ids[answeredCount]], reads: [{ listing: {} }] } };
      controller.enqueue(new TextEncoder().encode(`${JSON.stringify(message)}\n`));
      if (++answeredCount === readCount) {
        controller.close();
      }
    };
    return new Response(new ReadableStream({ pull }));
  };
  const client = new Client({ endpoints: ["https://a.invalid"], token: "t", fetch: send, attemptTimeoutMs: Infinity });
  await Promise.all(Array.from({ length: readCount }, () => client.getListing({ listingId: 1n })));
});

test("slow reads do not extend the default timeout of a refused read", async (context) => {
  let now = performance.now();
  context.mock.method(performance, "now", () => now);
  const startedAt = now;
  // Each attempt of the refused read takes as long as an item history, which takes 3 s of the mocked clock.
  const send: typeof fetch = async (url) => {
    if (!String(url).includes("europe")) {
      now += 3000;
      return Response.json({});
    }
    await sleep(1);
    await client.getItemHistory({ serial: 1n }, { timeoutMs: Infinity });
    return Response.json({ outcome: "OUTCOME_REFUSED", error: { code: "unavailable" } }, { status: 503 });
  };
  const options = { token: "t", fetch: send, attemptTimeoutMs: Infinity };
  const client: Client = new Client({ endpoints: ["https://a.invalid"], ...options });
  const signal = AbortSignal.timeout(30_000);
  await assert.rejects(client.listLedgerEntries({ player: "europe:1" }, { signal }), { code: "unavailable" });
  assert.equal(Math.round(now - startedAt), 12_000);
});
