import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Outcome } from "../src/index.js";

const createEndpoints = (count: number) => Array.from({ length: count }, (_, index) => `https://n${index}.invalid`);
const createPlayer = (player: string) => ({ player, operation: { case: "createPlayer", value: {} } }) as const;

function waitForAbort(signal: AbortSignal | null | undefined): Promise<never> {
  return new Promise((_, reject) => signal?.addEventListener("abort", () => reject(signal.reason)));
}

test("calls that a running node cannot answer do not send the client to silent nodes again", async () => {
  let [runningHost, silentWriteCount, unknownCount] = ["", 0, 0];
  const send: typeof fetch = async (url, init) => {
    const { host, pathname } = new URL(String(url));
    runningHost ||= host;
    if (host !== runningHost) {
      silentWriteCount += Number(pathname === "/v1/write");
      return waitForAbort(init?.signal);
    }
    const isUnknown = pathname === "/v1/write" && ++unknownCount <= 10;
    return Response.json({ outcome: isUnknown ? "OUTCOME_UNKNOWN" : "OUTCOME_OK" });
  };
  // No attempt times out, so only a probe can release the write from a silent node.
  const options = { token: "t", fetch: send, timeoutMs: 30_000, attemptTimeoutMs: 60_000 };
  const client = new Client({ endpoints: createEndpoints(6), ...options });
  assert.equal((await client.write(createPlayer("europe:1"))).outcome, Outcome.OK);
  assert.equal(silentWriteCount, 1);
});

/** Streams from two nodes until a batch of the second is yielded, or that has been probed twice. Each batch takes 500 ms of a mocked clock. */
async function followMissingRegions(context: test.TestContext, otherBatch: object, entries: object[] = []) {
  let [time, firstHost, firstConnectionCount, otherConnectionCount] = [performance.now(), "", 0, 0];
  context.mock.method(performance, "now", () => time);
  const send: typeof fetch = async (url) => {
    const { host, pathname } = new URL(String(url));
    if (pathname !== "/v1/events") {
      return Response.json({});
    }
    firstHost ||= host;
    const isFirst = host === firstHost;
    firstConnectionCount += Number(isFirst);
    otherConnectionCount += Number(!isFirst);
    const batch = isFirst
      ? { cursor: "first", missing_regions: ["europe"], entries }
      : { cursor: "other", ...otherBatch };
    const pull = async (controller: ReadableStreamDefaultController) => {
      await sleep(1);
      time += 500;
      controller.enqueue(new TextEncoder().encode(`${JSON.stringify({ result: batch })}\n`));
    };
    return new Response(new ReadableStream({ pull }));
  };
  const client = new Client({ endpoints: createEndpoints(2), token: "t", fetch: send });
  for await (const { cursor } of client.streamEvents({ players: ["europe:1"] })) {
    if (cursor === "other" || otherConnectionCount > 2) {
      return { cursor, firstConnectionCount };
    }
  }
  return undefined;
}

test("a stream keeps its connection while other nodes miss the same regions", async (context) => {
  const result = await followMissingRegions(context, { missing_regions: ["europe"] });
  assert.deepEqual(result, { cursor: "first", firstConnectionCount: 1 });
});

test("a stream leaves a node whose batches keep missing a region", async (context) => {
  for (const otherBatch of [{}, { missing_regions: ["europe"], entries: [{ id: "1" }] }]) {
    assert.deepEqual(await followMissingRegions(context, otherBatch), { cursor: "other", firstConnectionCount: 1 });
  }
});

test("a stream stays on the side of a cut with more shards", async (context) => {
  const createEntries = (...shards: bigint[]) => shards.map((shard) => ({ id: String((shard << 48n) | 1n) }));
  const otherBatch = { missing_regions: ["europe"], entries: createEntries(4n, 5n) };
  assert.equal((await followMissingRegions(context, otherBatch, createEntries(1n, 2n, 3n)))?.cursor, "first");
  assert.equal((await followMissingRegions(context, otherBatch, createEntries(1n)))?.cursor, "other");
});

test("during a cut between cells, only the calls for the other side go to another node", async () => {
  let firstHost = "";
  const refusalCounts = { "europe:1": 0, "europe:2": 0 };
  // The first node reaches only europe:1, and the others only europe:2.
  const send: typeof fetch = async (url, init) => {
    const { host, pathname } = new URL(String(url));
    if (pathname !== "/v1/write") {
      return Response.json({});
    }
    firstHost ||= host;
    const { player } = JSON.parse(String(init?.body)) as { player: keyof typeof refusalCounts };
    const isReachable = (host === firstHost) === (player === "europe:1");
    refusalCounts[player] += Number(!isReachable);
    const refusal = { outcome: "OUTCOME_REFUSED", error: { code: "unavailable", retry_after_ms: 1000 } };
    return Response.json(isReachable ? { outcome: "OUTCOME_OK" } : refusal);
  };
  const options = { token: "t", fetch: send, attemptTimeoutMs: Infinity };
  const client = new Client({ endpoints: createEndpoints(3), timeoutMs: 30_000, ...options });
  await client.write(createPlayer("europe:1"));
  await client.write(createPlayer("europe:2"));
  for (const player of ["europe:1", "europe:2", "europe:1", "europe:2"]) {
    await client.write(createPlayer(player));
  }
  assert.equal(refusalCounts["europe:1"], 0);
});

test("a retry that ends unsent leaves the call its last refusal", async () => {
  const call = new AbortController();
  let tokenCount = 0;
  const token = () => {
    if (++tokenCount > 1) {
      call.abort();
    }
    return "t";
  };
  const refusal = { outcome: "OUTCOME_REFUSED", error: { code: "region_unreachable" } };
  const send: typeof fetch = async () => Response.json(refusal);
  const options = { token, fetch: send, timeoutMs: Infinity, attemptTimeoutMs: Infinity };
  const client = new Client({ endpoints: createEndpoints(1), ...options });
  await assert.rejects(client.write(createPlayer("europe:1"), { signal: call.signal }), { code: "region_unreachable" });
});
