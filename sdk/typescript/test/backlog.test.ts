import assert from "node:assert/strict";
import { mock, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { type Admission, Backlog } from "../src/backlog.js";
import { type CallClass, ClassState, classifyCall } from "../src/call-class.js";
import { Caller } from "../src/caller.js";
import { Client, Outcome } from "../src/index.js";

test("a job's excess is sent as bulk work", async () => {
  const jobLength = 12_000;
  let bulkCount = 0;
  const send: typeof fetch = async (_, init) => {
    const ids = (JSON.parse(String(init?.body)) as { write_ids?: number[] }).write_ids;
    const ok = { outcome: "OUTCOME_OK" };
    bulkCount += new Headers(init?.headers).has("sunreach-bulk") ? (ids?.length ?? 0) : 0;
    const body = ids ? { result: { write_ids: ids, writes: ids.map(() => ok) } } : ok;
    return new Response(`${JSON.stringify(body)}\n`);
  };
  const options = { timeoutMs: Infinity, attemptTimeoutMs: Infinity };
  const client = new Client({ endpoints: ["https://a.invalid"], token: "t", fetch: send, ...options });
  const write = () => client.write({ player: "europe:1", operation: { case: "createPlayer", value: {} } });
  const responses = await Promise.all(Array.from({ length: jobLength }, write));
  assert.ok(responses.every((response) => response.outcome === Outcome.OK));
  // A call that is alone in its send window has no batch.
  assert.ok(bulkCount > 3000 && bulkCount <= jobLength - 8192, `bulkCount=${bulkCount}`);
});

test("large bulk writes make small batches, with a header instead of the field", async () => {
  const requests: { length: number; isBulk: boolean }[] = [];
  const send: typeof fetch = async (_, init) => {
    const text = String(init?.body);
    requests.push({ length: text.length, isBulk: new Headers(init?.headers).has("sunreach-bulk") });
    assert.ok(!text.includes('"bulk"'), "the body has the field bulk");
    const [ids, ok] = [(JSON.parse(text) as { write_ids?: number[] }).write_ids, { outcome: "OUTCOME_OK" }];
    return new Response(`${JSON.stringify(ids ? { result: { write_ids: ids, writes: ids.map(() => ok) } } : ok)}\n`);
  };
  const options = { timeoutMs: 60_000, attemptTimeoutMs: Infinity };
  const client = new Client({ endpoints: ["https://a.invalid"], token: "t", fetch: send, ...options });
  const write = (length: number) =>
    client.write({
      player: "europe:1",
      bulk: true,
      operation: { case: "mint", value: { reason: "r".repeat(length) } },
    });
  await Promise.all([...Array.from({ length: 100 }, () => write(60_000)), write(400_000)]);
  assert.ok(requests.length < 101 && requests.every(({ length, isBulk }) => length < 410_000 && isBulk));
});

test("only the default timeout counts from the last result of a delayed call", async () => {
  const backlog = new Backlog();
  const createAdmission = (defaultTimeoutMs?: number): Admission => {
    const submittedAt = performance.now() - 20_000;
    const deadline = submittedAt + 10_000;
    return { submittedAt, deadline, defaultTimeoutMs, signal: undefined, isBulk: true, isJob: true, isDelayed: true };
  };
  const late = createAdmission(600_000);
  backlog.extendDeadline(late);
  assert.ok(late.deadline < performance.now());
  backlog.finishCall(createAdmission(), true);
  backlog.extendDeadline(late);
  assert.ok(late.deadline > performance.now());
  assert.deepEqual(await Promise.all([late, createAdmission()].map((call) => backlog.waitForStart(call))), [
    true,
    false,
  ]);
});

test("pending is a result only for a write that does not wait", async (context) => {
  const finishCall = context.mock.method(Backlog.prototype, "finishCall");
  for (const waitMs of [0, 100]) {
    // The write that waits is retried, and then meets a quota, which ends it as pending.
    const bodies = [{ outcome: "OUTCOME_PENDING" }, { outcome: "OUTCOME_REFUSED", error: { code: "quota_exceeded" } }];
    const send: typeof fetch = async () => new Response(JSON.stringify(bodies.shift()));
    const options = { timeoutMs: Infinity, attemptTimeoutMs: Infinity };
    const client = new Client({ endpoints: ["https://a.invalid"], token: "t", fetch: send, ...options });
    const write = client.write({ player: "europe:1", waitMs, operation: { case: "createPlayer", value: {} } });
    await assert.rejects(write, { outcome: Outcome.PENDING });
    assert.equal(finishCall.mock.calls.at(-1)?.arguments[1], waitMs === 0);
  }
});

test("the default timeout of an unbatched call counts from the last result of one that has waited", async (context) => {
  // Each request takes 20 ms of the mocked clock, so the job takes twice the default timeout.
  let now = performance.now();
  context.mock.method(performance, "now", () => now);
  const send: typeof fetch = async () => {
    now += 20;
    return new Response("{}");
  };
  const client = new Client({ endpoints: ["https://a.invalid"], token: "t", fetch: send, attemptTimeoutMs: Infinity });
  const calls = Array.from({ length: 1000 }, () => client.issuePlayerToken({ player: "europe:1" }));
  assert.equal((await Promise.allSettled(calls)).filter(({ status }) => status === "rejected").length, 0);
});

test("refused searches neither delay a write nor spend its retry budget", async () => {
  const refusal = { outcome: "OUTCOME_REFUSED", error: { code: "overloaded" } };
  let searchCount = 0;
  const otherRequests: { path: string; isBulk: boolean }[] = [];
  const send: typeof fetch = async (url, init) => {
    const path = new URL(String(url)).pathname;
    if (path === "/v1/batch") {
      const ids = (JSON.parse(String(init?.body)) as { read_ids: number[] }).read_ids;
      searchCount += ids.length;
      const result = { read_ids: ids, reads: ids.map(() => ({ error: refusal.error })) };
      return new Response(`${JSON.stringify({ result })}\n`);
    }
    if (path === "/v1/listings") {
      return new Response(JSON.stringify(refusal), { status: 429 });
    }
    otherRequests.push({ path, isBulk: new Headers(init?.headers).has("sunreach-bulk") });
    return new Response(JSON.stringify(otherRequests.length === 1 ? refusal : { outcome: "OUTCOME_OK" }));
  };
  // The clock stands still, so that no budget is refilled and no retry is old enough to be bulk work.
  const clock = mock.method(performance, "now", () => 0);
  const options = { timeoutMs: Infinity, attemptTimeoutMs: Infinity };
  const client = new Client({ endpoints: ["https://a.invalid"], token: "t", fetch: send, ...options });
  const searching = new AbortController();
  const submitSearches = (length: number) =>
    Promise.allSettled(Array.from({ length }, () => client.searchListings({}, { signal: searching.signal })));
  const jobs = [submitSearches(1200)];
  try {
    // The first searches empty their retry budget, and the next ones fill their window.
    while (searchCount < 1100) {
      await setTimeout(10);
    }
    await setTimeout(20);
    jobs.push(submitSearches(8192));
    const signal = AbortSignal.timeout(60_000);
    await client.write({ player: "europe:1", operation: { case: "createPlayer", value: {} } }, { signal });
    assert.deepEqual(otherRequests, Array(2).fill({ path: "/v1/write", isBulk: false }));
  } finally {
    clock.mock.restore();
    searching.abort();
    await Promise.all(jobs);
  }
});

test("the classes of reads together start as many calls as writes", () => {
  const countStartedCalls = (callClass: CallClass) => {
    const { backlog } = new ClassState(callClass);
    const times = { submittedAt: 0, deadline: Infinity, defaultTimeoutMs: undefined };
    let startedCount = 0;
    while (backlog.tryStart({ ...times, signal: undefined, isBulk: false, isDelayed: false })) {
      startedCount++;
    }
    return startedCount;
  };
  assert.equal(countStartedCalls("write"), 8192);
  assert.equal(countStartedCalls("read") + countStartedCalls("search") + countStartedCalls("scan"), 8192);
});

test("each kind of call has its class", () => {
  const queries = ["get_player", "search_listings", "get_item_history", "list_ledger_entries"];
  const calls = [{ key: "k", element: {} }, {}, ...queries.map((name) => ({ element: { [name]: {} } }))];
  assert.deepEqual(
    calls.map((call) => classifyCall({ path: "", ...call })),
    ["write", "read", "read", "search", "scan", "scan"],
  );
});

test("a refused call keeps the default timeout during a job, and does not starve as bulk work", async (context) => {
  let now = performance.now();
  context.mock.method(performance, "now", () => now);
  for (const servesLiveWrites of [false, true]) {
    const startedAt = now;
    let jobWrite: Promise<unknown> = Promise.resolve();
    const request = { operation: { case: "createPlayer", value: {} } } as const;
    // Each attempt of europe:1 takes 1 s of the mocked clock, in which a write of a job succeeds.
    const send: typeof fetch = async (_, init) => {
      const isJob = String(init?.body).includes("europe:2");
      if (!isJob) {
        jobWrite = client.write({ ...request, player: "europe:2", bulk: true });
        now += 1000;
        await jobWrite;
      }
      const isLive = now - startedAt > 1500 && !new Headers(init?.headers).has("sunreach-bulk");
      const isServed = isJob || (servesLiveWrites && isLive) || now - startedAt > 15_000;
      const refusal = { outcome: "OUTCOME_REFUSED", error: { code: "overloaded" } };
      return Response.json(isServed ? { outcome: "OUTCOME_OK" } : refusal);
    };
    const options = { token: "t", fetch: send, attemptTimeoutMs: Infinity };
    const client: Client = new Client({ endpoints: ["https://a.invalid"], ...options });
    const { outcome } = await client.write({ ...request, player: "europe:1" }).catch((error) => error);
    assert.deepEqual([outcome === Outcome.OK, now - startedAt <= 11_000], [servesLiveWrites, true]);
  }
});

test("the oldest retries keep a share of the results of new calls", (context) => {
  context.mock.method(performance, "now", () => 60_000);
  const backlog = new Backlog();
  const createAdmission = (submittedAt: number): Admission => {
    const deadline = submittedAt + 120_000;
    return { submittedAt, deadline, defaultTimeoutMs: undefined, signal: undefined, isBulk: false, isDelayed: false };
  };
  const countPromotions = (submittedAt: number, holdsToken: boolean) =>
    Array.from({ length: 1000 }, () => createAdmission(submittedAt)).filter(
      (admission) => backlog.admitRetry(admission, holdsToken) && !admission.isBulk,
    ).length;
  assert.deepEqual([countPromotions(51_000, false), countPromotions(51_000, true)], [0, 101]);
  for (let resultCount = 0; resultCount < 200; resultCount++) {
    backlog.finishCall(createAdmission(59_990), true);
  }
  assert.deepEqual([countPromotions(55_000, true), countPromotions(51_000, false)], [0, 50]);
});

function createExpiredAdmission(submittedAt: number): Admission {
  return { submittedAt, deadline: 0, defaultTimeoutMs: 1, signal: undefined, isBulk: false, isDelayed: false };
}

function submitExpiredCall(backlog: Backlog, submittedAt: number): Admission {
  const admission = createExpiredAdmission(submittedAt);
  backlog.tryStart(admission);
  return admission;
}

/** Returns whether the result of a job's call extends the deadline of admission. */
function isExtendedByProgress(backlog: Backlog, admission: Admission): boolean {
  backlog.finishCall({ ...createExpiredAdmission(0), setsBulk: true, isDelayed: true }, true);
  backlog.extendDeadline(admission);
  return admission.deadline > 0;
}

test("calls that wait are a job without bulk, at once or gradually, unless they are few", () => {
  for (const intervalMs of [0, 2, 25, 50]) {
    const backlog = new Backlog();
    const earlier = submitExpiredCall(backlog, 0);
    const calls = Array.from({ length: 2000 }, (_, index) => submitExpiredCall(backlog, 1000 + index * intervalMs));
    const later = submitExpiredCall(backlog, 2000 + 2000 * intervalMs);
    for (const admission of calls) {
      backlog.extendDeadline(admission);
    }
    assert.ok(calls.every((admission) => isExtendedByProgress(backlog, admission) === intervalMs < 50));
    assert.deepEqual([isExtendedByProgress(backlog, earlier), isExtendedByProgress(backlog, later)], [false, false]);
  }
});

test("a restart of the backlog is no progress, and only a new call's timeout counts from its first poll", async (context) => {
  context.mock.method(performance, "now", () => 60_000);
  const backlog = new Backlog();
  const createBulkAdmission = () => ({ ...createExpiredAdmission(0), setsBulk: true });
  const [refused, returning, submitted] = [createBulkAdmission(), createBulkAdmission(), createBulkAdmission()];
  backlog.extendDeadline(returning);
  const starts = await Promise.all([returning, submitted].map((admission) => backlog.waitForStart(admission)));
  backlog.extendDeadline(refused);
  assert.deepEqual([starts, refused.deadline], [[false, true], 0]);
});

test("the calls of a closed loop outlast the default timeout while others of them succeed", (context) => {
  const [outstandingCount, resultIntervalMs, defaultTimeoutMs] = [2000, 10, 10_000];
  let now = 0;
  context.mock.method(performance, "now", () => now);
  const backlog = new Backlog();
  const submitRefusedCall = () => {
    const admission = { ...createExpiredAdmission(now), deadline: now + defaultTimeoutMs, defaultTimeoutMs };
    assert.ok(backlog.tryStart(admission));
    backlog.extendDeadline(admission);
    return admission;
  };
  const outstanding = Array.from({ length: outstandingCount }, submitRefusedCall);
  // Each result starts the next call, which succeeds after twice the default timeout.
  for (let index = 0; index < 3 * outstandingCount; index++) {
    now += resultIntervalMs;
    const oldest = outstanding.shift() as Admission;
    backlog.extendDeadline(oldest);
    assert.ok(oldest.deadline > now, `index=${index}, deadline=${oldest.deadline}, now=${now}`);
    backlog.finishCall(oldest, true);
    outstanding.push(submitRefusedCall());
  }
});

test("beyond the retry queue, a refused call with the default timeout joins the backlog", async (context) => {
  const now = performance.now();
  context.mock.method(performance, "now", () => now);
  // This fills the retry queue of every class.
  context.mock.method(Caller.prototype, "getClassState", (callClass: CallClass) =>
    Object.assign(new ClassState(callClass), { retryQueueLength: 16_384 }),
  );
  for (const options of [{}, { timeoutMs: 60_000 }]) {
    const send: typeof fetch = async (_, init) => {
      const refusal = { outcome: "OUTCOME_REFUSED", error: { code: "overloaded" } };
      return Response.json(new Headers(init?.headers).has("sunreach-bulk") ? { outcome: "OUTCOME_OK" } : refusal);
    };
    const client = new Client({ endpoints: ["https://a.invalid"], token: "t", fetch: send, ...options });
    const write = client.write({ player: "europe:1", operation: { case: "createPlayer", value: {} } });
    const { outcome } = await write.catch((error) => error);
    assert.equal(outcome, "timeoutMs" in options ? Outcome.REFUSED : Outcome.OK);
  }
});

test("an isolated retry is promoted without a token, although a job has taken its promotions", (context) => {
  context.mock.method(performance, "now", () => 60_000);
  const backlog = new Backlog();
  const job = Array.from({ length: 100 }, () => submitExpiredCall(backlog, 50_000));
  const isolated = submitExpiredCall(backlog, 55_000);
  for (const admission of [...job, isolated]) {
    backlog.extendDeadline(admission);
  }
  for (const admission of job) {
    backlog.admitRetry(admission, true);
  }
  assert.deepEqual([backlog.admitRetry(isolated, false), isolated.isBulk], [true, false]);
});

test("a refused read is a job's beside slow reads, and not beside prompt ones", (context) => {
  let durationMs = 0;
  context.mock.method(performance, "now", () => durationMs);
  for (durationMs of [100, 3000]) {
    const backlog = new Backlog();
    const refused = submitExpiredCall(backlog, 0);
    for (let readCount = 0; readCount < 100; readCount++) {
      backlog.finishCall({ ...submitExpiredCall(backlog, 0), isPlainRead: true }, true);
    }
    assert.equal(isExtendedByProgress(backlog, refused), durationMs === 3000);
  }
});
