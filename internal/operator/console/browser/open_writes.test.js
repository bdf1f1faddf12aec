// These tests check how tabs store keys and report results. They mock api/key and api/write, and each has its own storage.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { clickButton, createSignal, waitUntil } from "./tab.js";
import { startWorld } from "./world.js";

const OK = { response: { outcome: "OUTCOME_OK" } };
const UNKNOWN = { response: { outcome: "OUTCOME_UNKNOWN" } };
const INVALID = { response: { outcome: "OUTCOME_ERROR", error: { code: "invalid_argument", message: "unknown region" } } };
const NO_NODE = { status: 503, body: "no node answers" };
const DROP = { create_drop: { item: "sunblade" } };
const REMOVAL = { player: "europe:0", remove_listing: { listing_id: "1" } };
const SWITCH_FORM = ["Feature switches", { action: "Disable" }, "Apply"];
const createControl = (action) => ({ control_drop: { drop_id: "1", action: `DROP_ACTION_${action}` } });
const createSwitch = (enabled) => ({ set_switch: { feature: "FEATURE_TRADING", enabled } });
const createFreeze = (player) => ({ player, freeze_player: { frozen: true } });
const listKeys = (writes) => writes.map(({ key }) => key);
const listOpenKeys = async (tab) => listKeys(await tab.listOpenWrites());
const leaveUndecided = (tab, ...values) => assert.rejects(tab.executeWrite(...values), /No final result/);

let world;
before(async () => {
  world = await startWorld("europe");
});
after(() => world?.stop());

/** Returns { tabs, bodies, server }. server.write and server.key answer all tabs, and bodies has each body of api/write. */
async function openTabs(context, tabCount = 1) {
  let keyCount = 0;
  const [profile, bodies] = [await world.openProfile(), []];
  const server = { write: () => UNKNOWN, key: ({ key }) => key ?? `key-${++keyCount}` };
  const listing = { listing_id: "1", seller: "europe:7", item: { asset: "copper_ore", quantity: "1" } };
  const mocks = {
    key: (body) => server.key(body),
    write: (body) => bodies.push(body) && server.write(body),
    read: (request) => request.get_listing && { region: "europe", response: { listing } },
  };
  const tabs = await Promise.all(Array.from({ length: tabCount }, () => world.openTab({ profile, mocks })));
  context.after(() => Promise.all(tabs.map((tab) => tab.close())).finally(() => profile.close()));
  await tabs.at(-1).openView("Controls");
  return { tabs, bodies, server };
}

/** Holds the next call of server[name]. Returns a signal of that call, whose value is the signal of its response. */
function holdNextCall(server, name) {
  const [called, response, getResponse] = [createSignal(), createSignal(), server[name]];
  server[name] = () => {
    server[name] = getResponse;
    called.resolve({ respond: response.resolve });
    return response;
  };
  return called;
}

test("a result with a warning is not reported as done", async (context) => {
  const {
    tabs: [tab],
    server,
  } = await openTabs(context);
  server.write = () => ({ ...OK, warning: "Not confirmed in oceania." });
  assert.equal(await tab.confirmForm(...SWITCH_FORM), "Disable trading: Not confirmed in oceania.");
  assert.deepEqual(await tab.listOpenWrites(), []);
});

test("a switch that an earlier one may undo stays in flight until a retry settles that one", async (context) => {
  const {
    tabs: [tab],
    bodies,
    server,
  } = await openTabs(context);
  await leaveUndecided(tab, createSwitch(true), "Enable trading");
  server.write = () => ({ ...OK, undecided_regions: { "key-1": ["europe"] } });
  assert.match(await tab.confirmForm(...SWITCH_FORM), /^Not final: Disable trading. "Enable trading" may still execute in europe/);
  await tab.page.reload();
  await tab.findPanel("Writes in flight").getByRole("row", { name: "Enable trading" }).getByText("replaced").waitFor();
  server.write = () => OK;
  await clickButton(tab.page, "Retry");
  assert.equal(await tab.readNotification(), "Done: Disable trading.");
  assert.deepEqual(bodies.at(-1), { request: createSwitch(false), key: "key-2", earlier_keys: ["key-1"] });
  assert.deepEqual(await tab.listOpenWrites(), []);
});

test("a switch with an undecided repetition stays in flight", async (context) => {
  const {
    tabs: [tab],
    server,
  } = await openTabs(context);
  server.write = ({ key }) => ({ ...OK, undecided_regions: { [key]: ["asia"] } });
  assert.match(await tab.confirmForm(...SWITCH_FORM), /^Not final: .* may still execute in asia/);
  assert.deepEqual(await listOpenKeys(tab), ["key-1"]);
});

test("a failed action replaces no earlier write", async (context) => {
  const {
    tabs: [tab],
    server,
  } = await openTabs(context);
  await leaveUndecided(tab, createSwitch(true));
  server.write = () => INVALID;
  await assert.rejects(tab.executeWrite(createSwitch(false)), /invalid_argument/);
  assert.deepEqual(await listOpenKeys(tab), ["key-1"]);
});

test("an error does not settle a write that was sent before", async (context) => {
  const {
    tabs: [tab],
    server,
  } = await openTabs(context);
  await leaveUndecided(tab, DROP);
  for (const response of [INVALID, { status: 403, body: "denied" }, { status: 401, body: "expired" }]) {
    server.write = () => response;
    await leaveUndecided(tab, DROP);
  }
  assert.equal((await tab.listOpenWrites()).length, 1);
});

test("a pending reschedule or cancellation stays listed after a resumption", async (context) => {
  const {
    tabs: [tab],
    server,
  } = await openTabs(context);
  server.write = ({ request }) => (request.control_drop.action.endsWith("RESUME") ? OK : { response: { outcome: "OUTCOME_PENDING" } });
  const pending = [createControl("RESCHEDULE"), createControl("CANCEL")];
  for (const request of [...pending, createControl("PAUSE")]) {
    await leaveUndecided(tab, request);
  }
  await tab.executeWrite(createControl("RESUME"));
  assert.deepEqual(
    (await tab.listOpenWrites()).map(({ request }) => request),
    pending,
  );
});

test("a freeze replaces one with another spelling of its account, but not of its region", async (context) => {
  const {
    tabs: [tab],
    bodies,
  } = await openTabs(context);
  for (const player of ["europe:042", "europe:42", "Europe:42", "europe:0", "europe:000"]) {
    await leaveUndecided(tab, createFreeze(player));
  }
  assert.deepEqual(
    bodies.map((body) => [body.key, ...body.earlier_keys].join()),
    ["key-1", "key-2,key-1", "key-3", "key-4", "key-5,key-4"],
  );
});

test("a submission that a retry has completed does not ask for another retry", async (context) => {
  const {
    tabs: [tab],
    server,
  } = await openTabs(context);
  server.write = () => OK;
  const held = holdNextCall(server, "write");
  const first = assert.rejects(tab.executeWrite(DROP), /would repeat it/);
  const { respond } = await held;
  await tab.executeWrite(DROP);
  respond(UNKNOWN);
  await first;
});

test("a late response keeps the key of a later submission with the same values", async (context) => {
  const {
    tabs: [tab],
    bodies,
    server,
  } = await openTabs(context);
  server.write = ({ key }) => (key === bodies[0].key ? OK : UNKNOWN);
  const held = holdNextCall(server, "write");
  const first = tab.executeWrite(DROP);
  const { respond } = await held;
  await tab.executeWrite(DROP);
  await leaveUndecided(tab, DROP);
  respond(OK);
  await first;
  assert.notEqual(bodies[2].key, bodies[0].key);
  assert.deepEqual(await listOpenKeys(tab), [bodies[2].key]);
});

test("the second click of a double click retries no write", async (context) => {
  const {
    tabs: [tab],
    bodies,
  } = await openTabs(context);
  await leaveUndecided(tab, DROP);
  await tab.page.getByRole("button", { name: "Retry" }).hover();
  await tab.page.mouse.down({ clickCount: 2 });
  await tab.page.mouse.up({ clickCount: 2 });
  assert.equal((await tab.listOpenWrites())[0].sendCount, 1);
  await clickButton(tab.page, "Retry");
  await tab.readNotification();
  assert.deepEqual(listKeys(bodies), [bodies[0].key, bodies[0].key]);
});

test("a switch that waits for its key sends nothing after a later one", async (context) => {
  const {
    tabs: [first, second],
    bodies,
    server,
  } = await openTabs(context, 2);
  for (const response of [OK, UNKNOWN]) {
    server.write = () => response;
    const held = holdNextCall(server, "key");
    const delayed = assert.rejects(first.executeWrite(createSwitch(true)), /has replaced this one/);
    const { respond } = await held;
    await second.confirmForm(...SWITCH_FORM);
    respond("late-key");
    await delayed;
  }
  assert.deepEqual([listKeys(bodies), await listOpenKeys(first)], [["key-1", "key-2"], ["key-2"]]);
});

test("a running switch is not reported as done after another tab's later one", async (context) => {
  const {
    tabs: [first, second],
    bodies,
    server,
  } = await openTabs(context, 2);
  for (const [response, expectedKeys] of [
    [OK, []],
    [UNKNOWN, ["key-4"]],
  ]) {
    server.write = () => response;
    const held = holdNextCall(server, "write");
    const running = assert.rejects(first.executeWrite(createSwitch(true)), /has replaced this one/);
    const { respond } = await held;
    await second.confirmForm(...SWITCH_FORM);
    respond(OK);
    await running;
    assert.deepEqual([bodies.at(-1).earlier_keys, await listOpenKeys(first)], [[bodies.at(-2).key], expectedKeys]);
  }
});

test("a submission that gets no key, or has a read-only token, does not abort a running switch", async (context) => {
  const {
    tabs: [first, second],
    server,
  } = await openTabs(context, 2);
  const held = holdNextCall(server, "write");
  const running = first.executeWrite(createSwitch(true));
  const { respond } = await held;
  server.key = () => NO_NODE;
  assert.equal(await second.confirmForm(...SWITCH_FORM), NO_NODE.body);
  // The token is restored synchronously, so that no poll sends it.
  const clickWithToken = async (button, [path, token]) => {
    const { getToken, setToken } = await import(path);
    const operatorToken = getToken();
    setToken(token);
    button.click();
    setToken(operatorToken);
  };
  for (const claims of [{ role: "read_only" }, { role: "operator", scope: "none" }, { role: "operator", scope: "freeze_player mint" }]) {
    const token = `header.${Buffer.from(JSON.stringify(claims)).toString("base64url")}.signature`;
    for (const name of ["Retry", "Forget"]) {
      await second.page.getByRole("button", { name }).evaluate(clickWithToken, ["./api.js", token]);
      assert.match(await second.readNotification(), /permission_denied/);
    }
  }
  respond(OK);
  assert.equal((await running).outcome, "OUTCOME_OK");
  assert.deepEqual(await first.listOpenWrites(), []);
});

test("a switch replaces the write that another tab has stored during its confirmation", async (context) => {
  const {
    tabs: [first, second],
    bodies,
    server,
  } = await openTabs(context, 2);
  await second.submitForm(...SWITCH_FORM);
  await second.page.getByRole("dialog").waitFor();
  await leaveUndecided(first, createSwitch(true));
  server.write = () => OK;
  await second.answerQuestion();
  assert.equal(await second.readNotification(), "Done: Disable trading.");
  assert.deepEqual([bodies[1].earlier_keys, await first.listOpenWrites()], [["key-1"], []]);
});

test("a retry of a switch that a later one has replaced sends nothing", async (context) => {
  const {
    tabs: [tab],
    bodies,
  } = await openTabs(context);
  await leaveUndecided(tab, createSwitch(true));
  await leaveUndecided(tab, createSwitch(false));
  await assert.rejects(tab.executeWrite(createSwitch(true), "Enable", "key-1"), /has replaced this one/);
  assert.equal(bodies.length, 2);
});

test("tabs that submit at once lose no write, and share the key of the same values", async (context) => {
  const { tabs, bodies } = await openTabs(context, 3);
  const requests = Array.from({ length: 20 }, (_, index) => ({ create_drop: { price: index } }));
  await Promise.all(requests.flatMap((request) => tabs.map((tab) => leaveUndecided(tab, request))));
  assert.equal(new Set(listKeys(bodies)).size, requests.length);
  assert.deepEqual(
    (await tabs[0].listOpenWrites()).map(({ sendCount }) => sendCount),
    requests.map(() => tabs.length),
  );
});

test("Forget keeps what another tab has submitted during its confirmation", async (context) => {
  const {
    tabs: [first, second],
  } = await openTabs(context, 2);
  const forgetDuring = async (description, submit) => {
    await clickButton(second.page.getByRole("row", { name: description }), "Forget");
    await second.page.getByRole("dialog").waitFor();
    await submit();
    await second.answerQuestion();
  };
  await leaveUndecided(first, createSwitch(true), "Enable trading");
  await forgetDuring("Enable trading", () => leaveUndecided(first, createSwitch(false), "Disable trading"));
  await waitUntil(async () => (await listOpenKeys(first)).join() === "key-2");
  await forgetDuring("Disable trading", () => leaveUndecided(first, createSwitch(false), "Disable trading", "key-2"));
  assert.match(await second.readNotification(), /Nothing was forgotten/);
  assert.deepEqual(await listOpenKeys(first), ["key-2"]);
  await second.page.reload();
  await forgetDuring("Disable trading", () => undefined);
  await first.findPanel("Writes in flight").waitFor({ state: "detached" });
});

const ONE_TIME_FORMS = [
  ["Create a drop", { stock_count: "200", price: "500" }, "Create"],
  ["Compensate", { player: "europe:42", entryId: "1", asset: "gold", quantity: "1000", reason: "ticket" }, "Compensate"],
  ["Cancel a listing", { listingId: "1" }, "Cancel listing"],
];

/** Is openTabs while the write of form is open, and the second tab asks to confirm the same values. The first has completed the write. */
async function completeWriteDuringQuestion(context, form) {
  const {
    tabs: [first, second],
    bodies,
    server,
  } = await openTabs(context, 2);
  assert.match(await second.confirmForm(...form), /No final result/);
  await second.submitForm(...form);
  await second.page.getByRole("dialog").waitFor();
  server.write = () => OK;
  await first.executeWrite(bodies[0].request);
  return { first, second, bodies, server };
}

for (const form of ONE_TIME_FORMS) {
  test(`"${form[0]}" reuses the key of a write that completes during its confirmation`, async (context) => {
    const { second, bodies } = await completeWriteDuringQuestion(context, form);
    await second.answerQuestion();
    assert.match(await second.readNotification(), /^Done/);
    assert.deepEqual([new Set(listKeys(bodies)).size, await second.listOpenWrites()], [1, []]);
    // No write is open now, so the same values are a new write.
    await second.confirmForm(...form);
    assert.equal(new Set(listKeys(bodies)).size, 2);
  });
}

test("a confirmation keeps the key of a later write with the same values", async (context) => {
  const { first, second, bodies, server } = await completeWriteDuringQuestion(context, ONE_TIME_FORMS[0]);
  server.write = () => UNKNOWN;
  await leaveUndecided(first, bodies[0].request);
  const laterKey = bodies.at(-1).key;
  await second.answerQuestion();
  await second.readNotification();
  assert.deepEqual([[...new Set(listKeys(bodies))], await listOpenKeys(second)], [[bodies[0].key, laterKey], [laterKey]]);
});

test("a dismissed confirmation does not restore a write that has completed", async (context) => {
  const { second, bodies } = await completeWriteDuringQuestion(context, ONE_TIME_FORMS[0]);
  await second.page.keyboard.press("Escape");
  await second.findPanel("Create a drop").getByRole("button").click({ trial: true });
  assert.deepEqual([bodies.length, await second.listOpenWrites()], [2, []]);
});

/** Asks for the confirmations of all requests at once. Returns the promises of their ends. */
async function askConsecutively(tab, requests) {
  const submissions = requests.map((request, index) =>
    tab.callModule("writes", "confirmWrite", `Action ${index}`, request).catch((error) => error),
  );
  await tab.page.getByRole("dialog").waitFor();
  return submissions;
}

test("a confirmed write is stored and sent while the next question is open", async (context) => {
  const {
    tabs: [first, second],
    server,
  } = await openTabs(context, 2);
  const held = holdNextCall(server, "write");
  const submissions = await askConsecutively(second, [REMOVAL, REMOVAL]);
  await second.answerQuestion();
  const { respond } = await held;
  await second.page.getByRole("dialog").waitFor();
  const [{ key, request }] = await first.listOpenWrites();
  assert.deepEqual(request, REMOVAL);
  await second.answerQuestion();
  await submissions[1];
  assert.deepEqual(await listOpenKeys(first), [key]);
  respond(OK);
  await submissions[0];
});

test("a waiting question reuses the key of a write that was confirmed and completed before it opened", async (context) => {
  const {
    tabs: [tab],
    bodies,
    server,
  } = await openTabs(context);
  server.write = () => OK;
  const submissions = await askConsecutively(tab, [REMOVAL, REMOVAL]);
  for (const submission of submissions) {
    await tab.answerQuestion();
    await submission;
  }
  assert.deepEqual(listKeys(bodies), [bodies[0].key, bodies[0].key]);
});

test("the later of two consecutive confirmations decides a drop's state", async (context) => {
  const {
    tabs: [tab],
    bodies,
    server,
  } = await openTabs(context);
  server.write = () => OK;
  const held = holdNextCall(server, "key");
  const submissions = await askConsecutively(tab, [createControl("PAUSE"), createControl("RESUME")]);
  await tab.answerQuestion();
  const { respond } = await held;
  await tab.answerQuestion();
  await submissions[1];
  respond("late-key");
  await submissions[0];
  assert.deepEqual(
    bodies.map(({ request }) => request),
    [createControl("RESUME")],
  );
});

test("the writes that an earlier release has stored keep their keys", async (context) => {
  const {
    tabs: [tab],
    bodies,
  } = await openTabs(context);
  const createRecord = (key, request, fields) => ({
    key,
    request,
    description: key,
    startedAt: 1,
    sentRequests: [JSON.stringify(request)],
    ...fields,
  });
  const records = {
    [JSON.stringify(DROP)]: createRecord("console-a", DROP),
    "switch FEATURE_TRADING ": createRecord("console-c", createSwitch(false), {
      earlierWrites: [createRecord("console-b", createSwitch(true))],
    }),
  };
  const storeRecords = ([prefix, records]) =>
    Object.entries(records).map(([subject, record]) => localStorage.setItem(prefix + subject, JSON.stringify(record)));
  const { epoch } = await tab.completeCall("overview");
  await tab.page.evaluate(storeRecords, [`sunreach-write:${epoch}:`, records]);
  await tab.page.reload();
  await tab.waitForText("Writes in flight", "console-a");
  await tab.waitForText("Writes in flight", "console-c");
  await tab.page.getByRole("navigation").getByRole("link").first().waitFor();
  await leaveUndecided(tab, DROP);
  await leaveUndecided(tab, createSwitch(true));
  assert.deepEqual([bodies[0].key, bodies[1].earlier_keys], ["console-a", ["console-b", "console-c"]]);
  assert.equal(await tab.page.evaluate(() => localStorage.length), 0);
});
