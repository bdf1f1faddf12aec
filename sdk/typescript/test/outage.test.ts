import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client } from "../src/index.js";
import { OutageLimiter } from "../src/outage-limiter.js";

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

// The mocked clock stands still during the outage, so the budget has only its 1,000 initial tokens.
for (const error of REFUSALS) {
  test(`the retries after ${error.code} are skipped beyond a budget, until one is served`, async (context) => {
    const [callCount, controller] = [1500, new AbortController()];
    let [now, attemptCount, isDown] = [0, 0, true];
    mockClock(context, () => now);
    context.after(() => controller.abort());
    const write = createWriter(controller.signal, () => {
      attemptCount++;
      return isDown ? error : undefined;
    });
    const results = Promise.allSettled(Array.from({ length: callCount }, write));
    while (attemptCount < callCount + 1000) {
      await setTimeout(10);
    }
    await setTimeout(0.3 * error.retry_after_ms + 100);
    assert.equal(attemptCount, callCount + 1000);
    // This gives the budget one token.
    [isDown, now] = [false, 15];
    assert.ok((await results).every(({ status }) => status === "fulfilled"));
  });
}

test("a retry needs no token before the deadline, or after 10 s without an attempt", (context) => {
  mockClock(context, () => 0);
  const limiter = new OutageLimiter();
  while (limiter.admitRetry(0, Infinity, 1000)) {}
  assert.deepEqual(
    [limiter.admitRetry(0, 2000, 1000), limiter.admitRetry(0, 1100, 1000), limiter.admitRetry(-9000, Infinity, 1000)],
    [false, true, true],
  );
});

/** Unlike context.mock, this records no calls, of which these tests make too many. */
function mockClock(context: TestContext, getTime: () => number): void {
  const original = performance.now;
  performance.now = getTime;
  context.after(() => {
    performance.now = original;
  });
}
