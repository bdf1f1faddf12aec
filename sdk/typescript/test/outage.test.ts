import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client } from "../src/index.js";

const REFUSALS = [
  { code: "unavailable", retry_after_ms: 1000 },
  { code: "region_unreachable", retry_after_ms: 100 },
];

/** Returns a function that writes through one client. getRefusal answers each attempt, with undefined for success. */
function createWriter(signal: AbortSignal, getRefusal: (isBulk: boolean) => object | undefined) {
  const send: typeof fetch = async (_, init) => {
    if (!init?.body) {
      return Response.json({});
    }
    const answerWrite = () => {
      const error = getRefusal(new Headers(init.headers).has("sunreach-bulk"));
      return error ? { outcome: "OUTCOME_REFUSED", error } : { outcome: "OUTCOME_OK" };
    };
    const ids = (JSON.parse(String(init.body)) as { write_ids?: number[] }).write_ids;
    const body = ids ? { result: { write_ids: ids, writes: ids.map(answerWrite) } } : answerWrite();
    return new Response(`${JSON.stringify(body)}\n`);
  };
  const options = { token: "t", fetch: send, timeoutMs: Infinity, attemptTimeoutMs: Infinity };
  const client = new Client({ endpoints: ["https://a.invalid"], ...options });
  return () => client.write({ player: "europe:1", operation: { case: "createPlayer", value: {} } }, { signal });
}

test("calls that wait for the end of an outage push no other into the backlog", async (context) => {
  const [pageLength, controller] = [3000, new AbortController()];
  context.after(() => controller.abort());
  let [attemptCount, bulkCount] = [0, 0];
  const write = createWriter(controller.signal, (isBulk) => {
    [attemptCount, bulkCount] = [attemptCount + 1, bulkCount + Number(isBulk)];
    return { code: "unavailable", retry_after_ms: 3_600_000 };
  });
  for (let callCount = pageLength; callCount <= 3 * pageLength; callCount += pageLength) {
    void Promise.allSettled(Array.from({ length: pageLength }, write));
    while (attemptCount < callCount) {
      await setTimeout(10);
    }
  }
  assert.equal(bulkCount, 0);
});

// The mocked clock stands still, so a budget that these calls shared would not be refilled.
for (const error of REFUSALS) {
  test(`no retry after ${error.code} is lost to those of other calls`, { timeout: 120_000 }, async (context) => {
    const [callCount, controller] = [1500, new AbortController()];
    let attemptCount = 0;
    mockClock(context, () => 0);
    context.after(() => controller.abort());
    const write = createWriter(controller.signal, () => (++attemptCount <= 2 * callCount ? error : undefined));
    const results = await Promise.allSettled(Array.from({ length: callCount }, write));
    assert.ok(results.every(({ status }) => status === "fulfilled"));
  });
}

/** Unlike context.mock, this records no calls, of which these tests make too many. */
function mockClock(context: TestContext, getTime: () => number): void {
  const original = performance.now;
  performance.now = getTime;
  context.after(() => {
    performance.now = original;
  });
}
