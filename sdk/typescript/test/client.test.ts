import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import { Client, type ClientOptions, deriveKey, Outcome, SunreachError } from "../src/index.js";
import { RetryBudget } from "../src/retry-budget.js";

type Answer = [status: number, body: unknown];
type Reply = Answer | Promise<Answer> | Error | "silence";

const OK: Answer = [200, { outcome: "OUTCOME_OK", version: "3" }];
const PENDING: Reply = [202, { outcome: "OUTCOME_PENDING" }];
const REJECTED: Answer = [409, { outcome: "OUTCOME_REJECTED", error: { code: "sold_out" } }];
const REFUSED: Reply = [429, { outcome: "OUTCOME_REFUSED", error: { code: "overloaded", retry_after_ms: 1 } }];
const LONG_REFUSAL: Reply = [503, { outcome: "OUTCOME_REFUSED", error: { code: "outbox_full", retry_after_ms: 1e6 } }];
const QUOTA_EXCEEDED: Reply = [429, { outcome: "OUTCOME_REFUSED", error: { code: "quota_exceeded" } }];
const KEY_EXPIRED: Reply = [422, { outcome: "OUTCOME_ERROR", error: { code: "key_expired" } }];
const UNAUTHENTICATED: Reply = [401, { outcome: "OUTCOME_ERROR", error: { code: "unauthenticated" } }];
const PROXY_ERROR: Reply = [502, "<h1>Bad Gateway</h1>"];
const RESET = new TypeError("fetch failed", { cause: { code: "ECONNRESET" } });
const CONNECTION_REFUSED = new TypeError("fetch failed", { cause: { code: "ECONNREFUSED" } });

const purchase = { player: "europe:1", operation: { case: "buyDrop", value: { dropId: 2n ** 63n } } } as const;

/** Returns a client whose fetch gives replies in order, and the requests that it receives. */
function createClient(replies: Reply[], options?: Partial<ClientOptions>) {
  const requests: { url: URL; authorization: string | null; body: Record<string, unknown> }[] = [];
  const send: typeof fetch = async (url, init) => {
    if (String(url).endsWith("/watch?wait_ms=1") && String(url).includes("/v1/nodes/")) {
      throw CONNECTION_REFUSED; // Probes that all fail change nothing.
    }
    const planned = replies[requests.length] ?? assert.fail("unexpected attempt");
    const authorization = new Headers(init?.headers).get("authorization");
    requests.push({ url: new URL(String(url)), authorization, body: JSON.parse(String(init?.body ?? "{}")) });
    const reply = planned instanceof Promise ? await planned : planned;
    init?.signal?.throwIfAborted();
    if (reply === "silence") {
      return new Promise((_, reject) => init?.signal?.addEventListener("abort", () => reject(init.signal?.reason)));
    }
    if (reply instanceof Error) {
      throw reply;
    }
    return new Response(typeof reply[1] === "string" ? reply[1] : JSON.stringify(reply[1]), { status: reply[0] });
  };
  const endpoints = ["https://a.invalid", "https://b.invalid"];
  return { client: new Client({ endpoints, token: "t", timeoutMs: 60_000, fetch: send, ...options }), requests };
}

test("the outcome reflects every attempt, and all attempts have one key", async () => {
  const cases: [Reply[], Outcome][] = [
    [[REFUSED, RESET, PROXY_ERROR, PENDING, OK], Outcome.OK],
    [[RESET, REJECTED], Outcome.REJECTED],
    [[CONNECTION_REFUSED, LONG_REFUSAL], Outcome.REFUSED],
    [[RESET, LONG_REFUSAL], Outcome.UNKNOWN],
    [[PROXY_ERROR, KEY_EXPIRED], Outcome.UNKNOWN],
    [[RESET, PENDING, RESET, LONG_REFUSAL], Outcome.PENDING],
    [[KEY_EXPIRED], Outcome.ERROR],
    [[QUOTA_EXCEEDED], Outcome.REFUSED],
  ];
  for (const [replies, expected] of cases) {
    const { client, requests } = createClient(replies);
    const result = await client.write(purchase).catch((error: SunreachError) => error);
    const key = String(requests[0]?.body.idempotency_key);
    assert.equal(result.outcome, expected);
    assert.match(key, /^[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$/);
    assert.equal(result instanceof SunreachError ? result.key : key, key);
    const body = { player: "europe:1", idempotency_key: key, buy_drop: { drop_id: "9223372036854775808" } };
    assert.deepEqual(
      requests.map((request) => request.body),
      replies.map(() => body),
    );
  }
});

test("clients spread over the peers of an impaired node, and return to it later", async (context) => {
  const hosts: string[] = [];
  let isImpaired = true;
  const send: typeof fetch = async (url) => {
    const { host } = new URL(String(url));
    hosts.push(host);
    const headers: Record<string, string> = isImpaired && host === "a.invalid" ? { "Sunreach-Impaired": "true" } : {};
    return new Response(JSON.stringify(OK[1]), { headers });
  };
  const endpoints = ["a", "b", "c"].map((name) => `https://${name}.invalid`);
  const listWriteHosts = async (clients: Client[]) => {
    for (const client of clients) {
      await client.write(purchase);
    }
    return hosts.splice(0);
  };
  const clients = Array.from({ length: 200 }, () => new Client({ endpoints, token: "t", fetch: send }));
  const firstHosts = await listWriteHosts(clients);
  const movedClients = clients.filter((_, index) => firstHosts[index] === "a.invalid");
  assert.deepEqual(new Set(await listWriteHosts(movedClients)), new Set(["b.invalid", "c.invalid"]));
  isImpaired = false;
  const laterTime = performance.now() + 60_000;
  context.mock.method(performance, "now", () => laterTime);
  assert.deepEqual(new Set(await listWriteHosts(movedClients)), new Set(["a.invalid"]));
});

test("a silent node is left for another, with a fresh token", async () => {
  let tokenCount = 0;
  const { client, requests } = createClient(["silence", OK], { attemptTimeoutMs: 50, token: () => `t${++tokenCount}` });
  assert.equal((await client.write(purchase)).version, 3n);
  assert.notEqual(requests[0]?.url.host, requests[1]?.url.host);
  assert.equal(requests[1]?.authorization, "Bearer t2");
});

test("the late response to a timed-out attempt completes the call", async () => {
  let answer = (_: Answer) => {};
  const late = new Promise<Answer>((resolve) => {
    answer = resolve;
  });
  const replies = [late, ...Array<Reply>(10).fill("silence")];
  const { client, requests } = createClient(replies, { attemptTimeoutMs: 1 });
  const write = client.write(purchase);
  while (requests.length < 2) {
    await new Promise(setImmediate);
  }
  answer(OK);
  assert.equal((await write).version, 3n);
});

test("refusals empty the retry budget, and answers refill it", (context) => {
  context.mock.method(performance, "now", () => 0);
  const budget = new RetryBudget();
  const recordAnswers = (count: number, isOverloaded: boolean) => {
    for (let index = 0; index < count; index++) {
      budget.recordAnswer(isOverloaded, false);
    }
  };
  recordAnswers(1000, true);
  assert.equal(budget.takeToken(), false);
  recordAnswers(15, false);
  assert.deepEqual([budget.takeToken(), budget.takeToken()], [true, false]);
  budget.recordAnswer(false, true);
  assert.equal(budget.takeToken(), true);
});

test("waitMs 0 reports pending, and an abort after sending reports unknown", async () => {
  await assert.rejects(createClient([PENDING]).client.write({ ...purchase, waitMs: 0 }), { outcome: Outcome.PENDING });
  const controller = new AbortController();
  const write = createClient(["silence"]).client.write(purchase, { signal: controller.signal });
  setImmediate(() => controller.abort());
  await assert.rejects(write, { outcome: Outcome.UNKNOWN });
});

test("a session merges the tokens of responses into its searches", async () => {
  const { client, requests } = createClient([
    [200, { outcome: "OUTCOME_OK", consistency_token: "z.10" }],
    [409, { outcome: "OUTCOME_REJECTED", error: { code: "listing_closed" }, consistency_token: "10.z.5" }],
    [200, {}],
    [200, {}],
  ]);
  const session = client.newSession();
  await session.write(purchase);
  await assert.rejects(session.write(purchase), { code: "listing_closed" });
  await session.searchListings({ assets: ["a b", "c"] });
  await client.searchListings({});
  assert.equal(requests[2]?.url.search, "?assets=a+b&assets=c&consistency_token=10.10.5");
  assert.equal(requests[3]?.url.search, "");
});

test("an empty list of operations issues no unscoped token", async () => {
  const { client, requests } = createClient([[200, {}]]);
  await assert.rejects(client.issuePlayerToken({ player: "europe:1", operations: [] }), RangeError);
  await client.issuePlayerToken({ player: "europe:1", operations: [], readOnly: true });
  assert.equal(requests.length, 1);
});

test("a leaderboard gets the tokens of leaderboards and of its request, and a node judges a malformed one", async () => {
  const invalid: Reply = [400, { outcome: "OUTCOME_ERROR", error: { code: "invalid_argument" } }];
  const { client, requests } = createClient([[200, { consistency_token: "7" }], [200, {}], invalid]);
  client.mergeToken("z");
  await client.getLeaderboard({ kind: "richest" });
  await client.getLeaderboard({ kind: "richest", consistencyToken: ".5" });
  await assert.rejects(client.searchListings({ consistencyToken: "?" }), { code: "invalid_argument" });
  assert.deepEqual(
    requests.map((request) => request.url.searchParams.get("consistency_token")),
    [null, "7.5", "?"],
  );
});

test("a request's own token does not enter the client's shared session", async () => {
  const { client } = createClient([[200, { consistency_token: "zzzzzzzzzzz.7" }]]);
  await client.searchListings({ consistencyToken: "zzzzzzzzzzz.5" });
  assert.equal(client.getToken(), ".7");
});

test("concurrent calls share a batch, and only unanswered ones are retried", async () => {
  const answers = { write_ids: ["2", "0"], writes: [REJECTED[1], OK[1]] };
  const { client, requests } = createClient([[200, `${JSON.stringify({ result: answers })}\n`], KEY_EXPIRED]);
  const results = await Promise.all(
    ["a", "b", "c"].map((idempotencyKey) => client.write({ ...purchase, idempotencyKey }).catch((error) => error)),
  );
  assert.deepEqual(
    results.map((result) => result.outcome),
    [Outcome.OK, Outcome.UNKNOWN, Outcome.REJECTED],
  );
  assert.deepEqual(
    requests.map(({ url, body }) => [url.pathname, body.write_ids ?? body.idempotency_key]),
    [
      ["/v1/batch", [0, 1, 2]],
      ["/v1/write", "b"],
    ],
  );
});

test("an event stream resumes from its last complete batch", async () => {
  const { client, requests } = createClient([
    [200, '{"result":{"cursor":"1"}}\n{"result":{"cur'],
    [200, '{"result":{"cursor":"2"}}\n{"error":{"code":14}}\n'],
    KEY_EXPIRED,
  ]);
  const cursors: string[] = [];
  await assert.rejects(async () => {
    for await (const batch of client.streamEvents({ players: ["europe:1"], cursor: "0" })) {
      cursors.push(batch.cursor);
    }
  }, SunreachError);
  assert.deepEqual(cursors, ["1", "2"]);
  assert.deepEqual(
    requests.map((request) => request.body.cursor),
    ["0", "1", "2"],
  );
});

test("an uncertain outcome never has the code of a later attempt", async () => {
  const cases: [Reply[], Outcome, string][] = [
    [[RESET, LONG_REFUSAL], Outcome.UNKNOWN, "unknown"],
    [[RESET, UNAUTHENTICATED], Outcome.UNKNOWN, "unknown"],
    [[[200, { status: "not a node" }], LONG_REFUSAL], Outcome.UNKNOWN, "unknown"],
    [[PENDING, LONG_REFUSAL], Outcome.PENDING, ""],
    [[PENDING, RESET, KEY_EXPIRED], Outcome.PENDING, ""],
  ];
  for (const [replies, outcome, code] of cases) {
    await assert.rejects(createClient(replies).client.write(purchase), { outcome, code });
  }
});

test("where requests are resent, a denial that may follow an executed copy is unknown", async () => {
  const cases: [Reply, Outcome, string][] = [
    [UNAUTHENTICATED, Outcome.UNKNOWN, "unauthenticated"],
    [LONG_REFUSAL, Outcome.UNKNOWN, "outbox_full"],
    [KEY_EXPIRED, Outcome.ERROR, "key_expired"],
  ];
  for (const [reply, outcome, lastCode] of cases) {
    // Two concurrent writes share a batch.
    for (const writeCount of [1, 2]) {
      const { client } = createClient([reply, reply, reply], { resendsRequests: true });
      const writes = Array.from({ length: writeCount }, () => client.write(purchase).catch((error) => error));
      for (const error of await Promise.all(writes)) {
        assert.deepEqual([error.outcome, error.lastAttemptDetail.code], [outcome, lastCode]);
      }
    }
  }
});

test("an expired token is replaced once", async () => {
  const options = { token: () => "t", resendsRequests: true };
  assert.equal((await createClient([UNAUTHENTICATED, OK], options).client.write(purchase)).version, 3n);
  const { client, requests } = createClient([UNAUTHENTICATED, UNAUTHENTICATED], options);
  await assert.rejects(client.write(purchase), { outcome: Outcome.UNKNOWN });
  assert.equal(requests.length, 2);
});

test("a write whose timeout has expired or whose signal is aborted is not sent", async () => {
  const { client, requests } = createClient([]);
  const controller = new AbortController();
  const writes = [
    { timeoutMs: 0 },
    { timeoutMs: -5 },
    { signal: controller.signal },
    { signal: controller.signal },
  ].map((options) => assert.rejects(client.write(purchase, options), { outcome: Outcome.REFUSED }));
  controller.abort();
  await Promise.all(writes);
  assert.equal(requests.length, 0);
});

test("the timeout also bounds the wait for a token", { timeout: 10_000 }, async () => {
  const { client } = createClient([], { token: () => new Promise(() => {}), timeoutMs: 20 });
  await assert.rejects(client.write(purchase), { outcome: Outcome.REFUSED });
});

test("an infinite timeout waits for the response", async () => {
  const late = new Promise<Answer>((resolve) => setTimeout(resolve, 50, OK));
  const { client, requests } = createClient([late], { timeoutMs: Infinity, attemptTimeoutMs: Infinity });
  assert.equal((await client.write(purchase)).version, 3n);
  assert.equal(requests.length, 1);
});

test("calls that share a signal add one listener and no dependent signal to it", async (context) => {
  const combine = context.mock.method(AbortSignal, "any");
  const { signal } = new AbortController();
  const { client } = createClient(Array<Reply>(20).fill(OK));
  for (let index = 0; index < 20; index++) {
    await client.write(purchase, { signal });
  }
  assert.deepEqual([getEventListeners(signal, "abort").length, combine.mock.callCount()], [1, 0]);
});

test("a stream resumes after a clean end unless its last batch has arrived", async () => {
  const createReply = (cursor: string, is_last?: boolean): Reply => [
    200,
    `${JSON.stringify({ result: { cursor, is_last } })}\n`,
  ];
  const cases: [follow: boolean, Reply[], expected: string[]][] = [
    [false, [[200, ""], createReply("1", false), createReply("2", true)], ["1", "2"]],
    [true, [createReply("1"), createReply("2", true)], ["1", "2"]],
  ];
  for (const [follow, replies, expected] of cases) {
    const cursors: string[] = [];
    for await (const batch of createClient(replies).client.exportLedger({ follow })) {
      cursors.push(batch.cursor);
    }
    assert.deepEqual(cursors, expected);
  }
});

test("an export that always fails after its first batch retries only until its timeout", async () => {
  const body = `${JSON.stringify({ result: { cursor: "1" } })}\n`;
  const { client } = createClient([], { fetch: async () => new Response(body) });
  let attemptCount = 0;
  await assert.rejects(async () => {
    for await (const _ of client.exportLedger({}, { timeoutMs: 1000 })) {
      assert.ok(++attemptCount < 50, "the export was still retrying");
    }
  }, /ended before its last batch/);
});

test("aborting ends a stream that is waiting for a batch", async () => {
  let isCancelled = false;
  const body = new ReadableStream({
    start: (stream) => stream.enqueue(new TextEncoder().encode('{"result":{"cursor":"1"}}\n')),
    cancel: () => {
      isCancelled = true;
    },
  });
  const controller = new AbortController();
  const { client } = createClient([], { fetch: async () => new Response(body) });
  for await (const _ of client.streamEvents({ players: ["europe:1"] }, { signal: controller.signal })) {
    setImmediate(() => controller.abort());
  }
  await new Promise(setImmediate);
  assert.ok(isCancelled);
});

test("deriveKey equals the Go client's", async () => {
  assert.equal(await deriveKey(new Date(1_800_000_000_000), "boss-kill-17"), "01a3185c-5000-784f-9826-c19e15eb2ef0");
});

test("a token is not sent in plaintext beyond loopback", () => {
  assert.throws(() => createClient([], { endpoints: ["http://node.invalid"] }), /must use https/);
});

test("concurrent token requests are bounded", async (context) => {
  const [requestLimit, callCount, request] = [64, 500, { player: "europe:1" }];
  const replies: Reply[] = [];
  const { client, requests } = createClient(replies, { attemptTimeoutMs: Infinity });
  // The second burst fails if a call that ended in the queue has kept or added a permit.
  for (const previousCount of [0, callCount]) {
    let sendReply = (_: Answer) => {};
    const reply = new Promise<Answer>((resolve) => {
      sendReply = resolve;
    });
    replies.push(...Array(callCount).fill(reply));
    const calls = Array.from({ length: callCount }, () => client.issuePlayerToken(request));
    context.after(() => sendReply(OK)); // Outstanding calls would keep the process running after a failure.
    await new Promise((resolve) => setTimeout(resolve));
    assert.equal(requests.length, previousCount + requestLimit);
    for (const options of [{ signal: AbortSignal.timeout(50) }, { timeoutMs: 50 }]) {
      await assert.rejects(client.issuePlayerToken(request, options), { outcome: Outcome.REFUSED });
    }
    assert.equal(requests.length, previousCount + requestLimit);
    sendReply([200, { token: "issued" }]);
    await Promise.all(calls);
    assert.equal(requests.length, previousCount + callCount);
  }
});

function createStreamReply(...lines: unknown[]): Reply {
  return [200, lines.map((line) => `${JSON.stringify(line)}\n`).join("")];
}

async function listCursors(batches: AsyncIterable<{ cursor: string }>, onBatch = () => {}): Promise<string[]> {
  const cursors: string[] = [];
  for await (const { cursor } of batches) {
    cursors.push(cursor);
    onBatch();
  }
  return cursors;
}

const LAST_BATCH = createStreamReply({ result: { cursor: "last", is_last: true } });

test("an event stream sends afterVersions only until its first batch", async () => {
  const firstBatch = createStreamReply({ result: { cursor: "1", is_last: false, after_version_count: 1 } });
  const { client, requests } = createClient([RESET, firstBatch, LAST_BATCH]);
  const players = ["europe:1"];
  await listCursors(client.streamEvents({ players, afterVersions: { "europe:1": 7n } }));
  const opening = { players, after_versions: { "europe:1": "7" } };
  assert.deepEqual(
    requests.map((request) => request.body),
    [opening, opening, { players, cursor: "1" }],
  );
});

test("a stream asks a token function once more after unauthenticated", async () => {
  let tokenCount = 0;
  const token = () => `t${++tokenCount}`;
  const { client, requests } = createClient([UNAUTHENTICATED, LAST_BATCH, UNAUTHENTICATED, UNAUTHENTICATED], { token });
  assert.deepEqual(await listCursors(client.exportLedger({})), ["last"]);
  assert.equal(requests[1]?.authorization, "Bearer t2");
  await assert.rejects(listCursors(client.exportLedger({})), { code: "unauthenticated" });
  assert.equal(tokenCount, 4);
});

test("a stream reports a final error that follows its first batch", async () => {
  const failAfterBatch = (detail: object) =>
    createStreamReply(
      { result: { cursor: "1", is_last: false } },
      { error: { details: [{ "@type": "type.googleapis.com/sunreach.v1.Error", ...detail }] } },
    );
  const details = [{ code: "unavailable", retry_after_ms: 1 }, { code: "unauthenticated" }, { code: "cursor_expired" }];
  const { client, requests } = createClient([...details.map(failAfterBatch), LAST_BATCH]);
  await assert.rejects(listCursors(client.exportLedger({ cursor: "1" })), { code: "cursor_expired" });
  assert.equal(requests.length, 3);
});

test("aborting an export that has an end is an error", async () => {
  const controller = new AbortController();
  const { client } = createClient([createStreamReply({ result: { cursor: "1", is_last: false } })]);
  const batches = client.exportLedger({}, { signal: controller.signal });
  await assert.rejects(
    listCursors(batches, () => controller.abort()),
    { outcome: Outcome.UNKNOWN },
  );
});

test("a batch leaves out the writes that ended during the wait for a token", async () => {
  const controller = new AbortController();
  const token = async () => {
    controller.abort();
    return "t";
  };
  const reply = createStreamReply({ result: { write_ids: ["1"], writes: [OK[1]] } });
  const { client, requests } = createClient([reply], { token });
  await Promise.all([
    assert.rejects(client.write({ ...purchase, idempotencyKey: "ended" }, { signal: controller.signal })),
    client.write({ ...purchase, idempotencyKey: "live" }),
  ]);
  assert.deepEqual(requests[0]?.body.write_ids, [1]);
  assert.doesNotMatch(JSON.stringify(requests[0]?.body), /ended/);
});

test("abandon_key without a key gets none", async () => {
  const { client, requests } = createClient([[400, { outcome: "OUTCOME_ERROR", error: { code: "invalid_argument" } }]]);
  await assert.rejects(client.write({ player: "europe:1", operation: { case: "abandonKey", value: {} } }));
  assert.deepEqual(requests[0]?.body, { player: "europe:1", abandon_key: {} });
});

test("a silent node is left although each call is aborted before its attempt timeout", async (context) => {
  let time = 0;
  context.mock.method(performance, "now", () => time);
  context.mock.timers.enable({ apis: ["setInterval"] });
  const write = (client: Client, signal: AbortSignal) => client.write(purchase, { signal });
  const cases: [sendCall: (client: Client, signal: AbortSignal) => Promise<unknown>, timeoutMs: number][] = [
    [write, 3000],
    [(client, signal) => client.getPlayer({ player: "europe:1" }, { signal }), 1000],
    [(client, signal) => Promise.all([write(client, signal), write(client, signal)]), 1000],
  ];
  // A batch outlives its aborted calls, and would keep the process running.
  const lateReply = new Promise<Answer>((resolve) => context.after(() => resolve([200, ""])));
  for (const [sendCall, timeoutMs] of cases) {
    const { client, requests } = createClient(Array(5).fill(lateReply));
    const startTime = time;
    for (const elapsedMs of [0, timeoutMs - 1, timeoutMs, 2 * timeoutMs - 1, 2 * timeoutMs]) {
      time = startTime + elapsedMs;
      const controller = new AbortController();
      const expectedCount = requests.length + 1;
      sendCall(client, controller.signal).catch(() => {});
      while (requests.length < expectedCount) {
        await new Promise(setImmediate);
      }
      controller.abort();
    }
    assert.deepEqual(
      requests.map(({ url }) => url.host === requests[0]?.url.host),
      [true, true, false, false, true],
    );
  }
});

test("a node that responds after an aborted call is not left", async (context) => {
  let time = 0;
  context.mock.method(performance, "now", () => time);
  context.mock.timers.enable({ apis: ["setInterval"] });
  const { client, requests } = createClient(["silence", OK, OK]);
  const controller = new AbortController();
  setImmediate(() => controller.abort());
  await assert.rejects(client.write(purchase, { signal: controller.signal }), { outcome: Outcome.UNKNOWN });
  await client.write(purchase);
  time += 60_000;
  await client.write(purchase);
  assert.equal(new Set(requests.map(({ url }) => url.host)).size, 1);
});

test("a stream's timeout starts when a connection that has progressed ends", async (context) => {
  let time = 0;
  context.mock.method(performance, "now", () => time);
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const bodies = [
    new ReadableStream({ start: (stream) => stream.enqueue(new TextEncoder().encode('{"result":{"cursor":"1"}}\n')) }),
    '{"result":{"cursor":"last","is_last":true}}\n',
  ];
  const { client } = createClient([], { timeoutMs: 2000, fetch: async () => new Response(bodies.shift()) });
  const clock = setInterval(() => {
    time += 100;
    context.mock.timers.tick(100);
  });
  context.after(() => clearInterval(clock));
  assert.deepEqual(await listCursors(client.exportLedger({ follow: true })), ["1", "last"]);
});

test("aborting a stream does not change the client's node", async (context) => {
  context.mock.method(performance, "now", () => 0);
  const { client, requests } = createClient([createStreamReply({ result: { cursor: "1" } }), OK]);
  const controller = new AbortController();
  await listCursors(client.exportLedger({ follow: true }, { signal: controller.signal }), () => controller.abort());
  await client.write(purchase);
  assert.equal(requests[1]?.url.host, requests[0]?.url.host);
});

test("a batch without response headers is retried after 1 s, then 4 s, and its late response counts", async (context) => {
  let time = 0;
  context.mock.method(performance, "now", () => time);
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const requests: { host: string; second: number; respond: (response: Response) => void }[] = [];
  const send: typeof fetch = (url) =>
    new Promise((respond, reject) => {
      if (String(url).includes("/v1/nodes/")) {
        return reject(CONNECTION_REFUSED); // Probes that all fail change nothing.
      }
      requests.push({ host: new URL(String(url)).host, second: Math.floor(time / 1000), respond });
    });
  const { client } = createClient([], { fetch: send });
  const writes = Promise.all([0, 1].map(() => client.write({ ...purchase, waitMs: 30_000 })));
  while (time < 8000) {
    await new Promise(setImmediate);
    time += 50;
    context.mock.timers.tick(50);
  }
  assert.deepEqual(
    requests.map(({ host, second }) => [host === requests[0]?.host, second]),
    [
      [true, 0],
      [false, 1],
      [true, 5],
    ],
  );
  const result = { write_ids: ["0", "1"], writes: [OK[1], OK[1]] };
  requests[0]?.respond(new Response(`${JSON.stringify({ result })}\n`));
  assert.deepEqual(
    (await writes).map(({ version }) => version),
    [3n, 3n],
  );
});

for (const [watchCount, resetAtMs, minWaitMs, maxWaitMs] of [
  [1, 20_000, 9800, 10_000],
  [2, 20_000, 9800, 10_000],
  [1, 30_500, 1, 1],
] as const) {
  test(`${watchCount} watches that are retried after ${resetAtMs} ms send their remaining wait`, async (context) => {
    let time = 0;
    context.mock.method(performance, "now", () => time);
    context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
    const sentWaitsMs: number[] = [];
    const send: typeof fetch = async (url, init) => {
      const batch = init?.body ? JSON.parse(String(init.body)) : undefined;
      const waitMs = Number(batch?.reads[0].watch_listing.wait_ms ?? new URL(String(url)).searchParams.get("wait_ms"));
      const isFirst = sentWaitsMs.push(waitMs) === 1;
      await new Promise<void>((resolve, reject) => {
        setTimeout(() => (isFirst ? reject(RESET) : resolve()), isFirst ? resetAtMs : waitMs);
        init?.signal?.addEventListener("abort", () => reject(init.signal?.reason));
      });
      const listing = { version: "3" };
      const result = { read_ids: ["0", "1"], reads: [{ listing }, { listing }] };
      return new Response(`${JSON.stringify(batch ? { result } : listing)}\n`);
    };
    const client = new Client({ endpoints: ["https://a.invalid"], token: "t", fetch: send });
    const getVersion = () =>
      client.watchListing({ id: 7n, afterVersion: 3n, waitMs: 30_000 }).then(({ version }) => version, String);
    const versions = Promise.all(Array.from({ length: watchCount }, getVersion));
    while (time < 41_000) {
      await new Promise(setImmediate);
      time += 50;
      context.mock.timers.tick(50);
    }
    assert.deepEqual(await versions, Array(watchCount).fill(3n));
    const [firstWaitMs, retryWaitMs = 0] = sentWaitsMs;
    assert.equal(firstWaitMs, 30_000);
    assert.ok(retryWaitMs >= minWaitMs && retryWaitMs <= maxWaitMs, `the retry has wait_ms=${retryWaitMs}`);
  });
}

test("a retried watch leaves a silent node 1 s after its remaining wait", async (context) => {
  let time = 0;
  context.mock.method(performance, "now", () => time);
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const sentAtMs: number[] = [];
  const send: typeof fetch = async (_, init) => {
    if (sentAtMs.push(time) < 3) {
      await new Promise((_, reject) => {
        if (sentAtMs.length === 1) {
          setTimeout(() => reject(RESET), 10_000);
        }
        init?.signal?.addEventListener("abort", () => reject(init.signal?.reason));
      });
    }
    return Response.json({ version: "4" });
  };
  const client = new Client({ endpoints: ["https://a.invalid"], token: "t", fetch: send });
  const result = client
    .watchListing({ id: 7n, afterVersion: 3n, waitMs: 30_000 })
    .then(({ version }) => version, String);
  while (time < 41_000) {
    await new Promise(setImmediate);
    time += 50;
    context.mock.timers.tick(50);
  }
  assert.equal(await result, 4n);
  assert.equal(Math.floor((sentAtMs[2] ?? 0) / 1000), 31);
});

for (const [writeCount, isBlockedAfterHeaders] of [
  [1, false],
  [2, false],
  [2, true],
] as const) {
  const position = isBlockedAfterHeaders ? "after" : "before";
  test(`an event loop that is blocked ${position} the headers of ${writeCount} writes causes no retry`, async () => {
    const blockEventLoop = async () => {
      await new Promise(setImmediate);
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1200);
      // As with a socket, the response follows the timers that are due.
      await new Promise((resolve) => setTimeout(resolve));
    };
    const denial = { outcome: "OUTCOME_ERROR", error: { code: "stale_lease" } };
    const line = JSON.stringify({ result: { write_ids: ["0", "1"], writes: [denial, denial] } });
    let requestCount = 0;
    const send: typeof fetch = async () => {
      const isFirst = ++requestCount === 1;
      const unblocked = isFirst && blockEventLoop();
      if (!isBlockedAfterHeaders) {
        await unblocked;
      }
      const start = async (controller: ReadableStreamDefaultController) => {
        await unblocked;
        controller.enqueue(new TextEncoder().encode(`${line}\n`));
        controller.close();
      };
      return writeCount === 1 ? Response.json(denial, { status: 409 }) : new Response(new ReadableStream({ start }));
    };
    const client = new Client({ endpoints: ["https://a.invalid"], token: "t", fetch: send, attemptTimeoutMs: 1000 });
    const getCode = () => client.write({ player: "a:1" }).catch((error: SunreachError) => error.code);
    assert.deepEqual(
      await Promise.all(Array.from({ length: writeCount }, getCode)),
      Array(writeCount).fill("stale_lease"),
    );
    assert.equal(requestCount, 1);
  });
}

test("a retry does not shorten a wait that a node would refuse", async () => {
  const sentWaits: (string | null)[] = [];
  const send: typeof fetch = async (url) => {
    if (sentWaits.push(new URL(String(url)).searchParams.get("wait_ms")) === 1) {
      throw CONNECTION_REFUSED;
    }
    return Response.json({});
  };
  await new Client({ endpoints: ["https://a.invalid"], token: "t", fetch: send }).watchDrop({ id: 7n, waitMs: 30_005 });
  assert.deepEqual(sentWaits, ["30005", "30005"]);
});
