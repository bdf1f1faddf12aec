// These tests mock the responses of three regions. Each has its own storage.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { clickButton, findPanel, startWorld } from "./world.js";

const REGIONS = ["europe", "asia", "oceania"];
const TIMESTAMP = 1_800_000_000_000_000;
const OK = { outcome: "OUTCOME_OK" };
const UNKNOWN = { outcome: "OUTCOME_UNKNOWN" };
const UNREACHABLE = { outcome: "OUTCOME_REFUSED", error: { code: "region_unreachable", message: "region=europe" } };
const CLOSED = { outcome: "OUTCOME_REJECTED", error: { code: "drop_closed", message: "drop_id=1" } };
const createControl = (action) => ({ control_drop: { drop_id: "1", action: `DROP_ACTION_${action}` } });
const createSwitch = (enabled) => ({ set_switch: { feature: "FEATURE_TRADING", enabled } });
const createIsolatedResponse = (region) => ({ ...OK, unconfirmed_regions: REGIONS.filter((other) => other !== region) });
const listRegions = (writes) => writes.map(({ decider }) => decider.region);

let world;
before(async () => {
  world = await startWorld("--region", "europe");
});
after(() => world?.stop());

/** handlers maps a path under api/ to a function of the request's region and body that returns the response. */
async function openMockedPage(context, handlers, profile = undefined) {
  const page = await (profile?.newPage() ?? world.openPage());
  context.after(() => page.close());
  page.on("dialog", (dialog) => dialog.accept());
  const deciders = REGIONS.map((region) => ({ region, player: `${region}:0` }));
  for (const [path, getResponse] of Object.entries({ deciders: () => deciders, clock: () => TIMESTAMP, ...handlers })) {
    await page.route(`**/api/${path}?*`, async (route) => {
      const region = new URL(route.request().url()).searchParams.get("region");
      await route.fulfill({ json: await getResponse(region, route.request().postDataJSON()) });
    });
  }
  await page.goto(world.consoleUrl);
  await findPanel(page, "Money supply").waitFor();
  // A held request must not time out on a slow machine.
  await page.evaluate(() => Object.assign(AbortSignal, { timeout: () => undefined }));
  const callModule = (...call) => page.evaluate(async ([path, name, body]) => (await import(path))[name](body), call);
  return {
    page,
    deciders,
    executeWrite: (request) => callModule("./api.js", "executeWrite", request),
    listOpenWrites: () => callModule("./open_writes.js", "listOpenWrites"),
  };
}

test("a drop can be paused while its creator is down and the first region lacks it", async (context) => {
  const drop = { drop_id: "1", state: "open", terms: { item: "sunblade", stock_count: 3, price: "1", currency: "gold" } };
  const { page, deciders } = await openMockedPage(context, {
    read: (region, request) => (request.list_drops ? { drop_page: { drops: region === "oceania" ? [drop] : [] } } : UNREACHABLE),
    write: (region) => (region === "oceania" ? { ...OK, unconfirmed_regions: ["europe"] } : UNREACHABLE),
    clock: (region) => TIMESTAMP + (region === "oceania" ? 3_600_000_000 : 0), // The refused write has expired.
  });
  deciders.shift();
  await page.getByRole("navigation").getByRole("link", { name: "Controls" }).click();
  await page.getByLabel("Drop ID").fill("1");
  await clickButton(findPanel(page, "Control a drop"), "Apply");
  assert.match(await page.locator("#notifications p").innerText(), /Not confirmed in europe: Pause drop 1 \(3 copies/);
});

test("a control is repeated in every region after one has refused it", async (context) => {
  for (const first of [{ ...OK, unconfirmed_regions: ["asia", "oceania"] }, CLOSED]) {
    const responses = { europe: first, asia: UNREACHABLE, oceania: { ...OK, unconfirmed_regions: ["europe", "asia"] } };
    const { executeWrite, listOpenWrites } = await openMockedPage(context, { write: (region) => responses[region] });
    assert.deepEqual((await executeWrite(createControl("CANCEL"))).unconfirmed_regions, ["asia"]);
    const [{ earlierWrites }] = await listOpenWrites();
    assert.equal(earlierWrites.map(({ decider }) => decider.region).join(), "asia");
  }
});

test("a cancellation that is pending in one region is sent to the next", async (context) => {
  const { executeWrite } = await openMockedPage(context, {
    write: (region) => (region === "europe" ? { outcome: "OUTCOME_PENDING" } : OK),
  });
  assert.equal((await executeWrite(createControl("CANCEL"))).earlierWrites.length, 1);
});

test("a region that has stopped a drop is confirmed", async (context) => {
  const write = (region) => (region === "oceania" ? { ...OK, unconfirmed_regions: ["europe", "asia"] } : CLOSED);
  const { executeWrite, listOpenWrites } = await openMockedPage(context, { write });
  assert.deepEqual((await executeWrite(createControl("CANCEL"))).unconfirmed_regions, []);
  assert.deepEqual(await listOpenWrites(), []);
});

test("an earlier write does not expire by the clock of a region that refuses the later one", async (context) => {
  const responses = { europe: UNKNOWN, asia: UNREACHABLE, oceania: OK };
  const offsets = { europe: 0, asia: 3_600_000_000, oceania: -60_000_000 };
  const { deciders, executeWrite } = await openMockedPage(context, {
    write: (region) => responses[region],
    clock: (region) => TIMESTAMP + offsets[region],
  });
  await assert.rejects(executeWrite(createControl("RESUME")), /No final result/);
  deciders.shift();
  const { earlierWrites } = await executeWrite(createControl("PAUSE"));
  assert.equal(earlierWrites.map(({ decider }) => decider.region).join(), "europe,asia");
});

test("a submission that a retry has completed does not ask for another retry", async (context) => {
  const request = { create_drop: { item: "sunblade" } };
  let attemptCount = 0;
  const write = async () => {
    const attempt = ++attemptCount;
    if (attempt === 1) {
      await executeWrite(request);
    }
    return attempt === 2 ? OK : UNKNOWN;
  };
  const { executeWrite } = await openMockedPage(context, { write });
  await assert.rejects(executeWrite(request), /would repeat it/);
});

test("the inventory shows the funds of a draw's entry once", async (context) => {
  const amounts = [{ asset: "gold", quantity: "400" }];
  const player = { version: "1", held: amounts, escrow: [{ location: "draw", amounts }] };
  const { page } = await openMockedPage(context, { read: (_, request) => (request.get_player ? { player } : UNREACHABLE) });
  await page.evaluate(() => Object.assign(location, { hash: "player/europe:1" }));
  const rows = findPanel(page, "Inventory").getByRole("row", { name: "400" });
  await rows.first().waitFor();
  assert.equal(await rows.count(), 1);
});

test("an undecided repetition does not expire by the clock of a region that is cut off from it", async (context) => {
  const keys = [];
  const { executeWrite, listOpenWrites } = await openMockedPage(context, {
    write: (region, { set_switch: change, idempotency_key: key }) => {
      keys.push({ region, key });
      return region === "asia" && change.enabled ? UNKNOWN : createIsolatedResponse(region);
    },
    clock: (region) => TIMESTAMP + (region === "oceania" ? 3_600_000_000 : 0),
  });
  const response = await executeWrite(createSwitch(true));
  assert.deepEqual([response.unconfirmed_regions, response.earlierWrites], [["asia"], []]);
  const undecided = keys.splice(0).find(({ region }) => region === "asia");
  await executeWrite(createSwitch(false));
  assert.deepEqual(keys[0], undecided);
  assert.deepEqual(await listOpenWrites(), []);
});

test("an earlier action does not expire by the clock of a region that is cut off from it", async (context) => {
  const { executeWrite } = await openMockedPage(context, {
    write: (region, request) => (region !== "europe" && request.set_switch.enabled ? UNKNOWN : createIsolatedResponse(region)),
    clock: (region) => TIMESTAMP + (region === "oceania" ? 3_600_000_000 : 0),
  });
  await executeWrite(createSwitch(true));
  assert.deepEqual(listRegions((await executeWrite(createSwitch(false))).earlierWrites), ["asia"]);
});

test("a control does not wait for the expiry of its own refused writes", async (context) => {
  const clockRegions = [];
  const { executeWrite, listOpenWrites } = await openMockedPage(context, {
    write: (region) => (region === "oceania" ? createIsolatedResponse(region) : UNREACHABLE),
    clock: (region) => {
      clockRegions.push(region);
      return TIMESTAMP;
    },
  });
  const response = await executeWrite(createControl("PAUSE"));
  assert.deepEqual(clockRegions, REGIONS); // Each wait ends with another clock read.
  assert.deepEqual([response.unconfirmed_regions, response.earlierWrites], [["europe", "asia"], []]);
  assert.deepEqual(listRegions((await listOpenWrites())[0].earlierWrites), ["europe", "asia"]);
  // The refused pauses can undo a resumption until they expire.
  assert.deepEqual(listRegions((await executeWrite(createControl("RESUME"))).earlierWrites).sort(), ["asia", "europe"]);
});

test("a cancellation that is pending after a key_conflict is sent to the next region", async (context) => {
  const responses = [{ outcome: "OUTCOME_ERROR", error: { code: "key_conflict", message: "the key is used" } }];
  const { executeWrite } = await openMockedPage(context, {
    write: (region) => (region === "europe" ? (responses.shift() ?? { outcome: "OUTCOME_PENDING" }) : OK),
  });
  assert.deepEqual(listRegions((await executeWrite(createControl("CANCEL"))).earlierWrites), ["europe"]);
});

test("a late response keeps the key of a later submission with the same values", async (context) => {
  const request = { create_drop: { item: "sunblade" } };
  const keys = [];
  const write = async (_, { idempotency_key: key }) => {
    if (keys.push(key) === 1) {
      await executeWrite(request);
      await assert.rejects(executeWrite(request), /No final result/);
    }
    return key === keys[0] ? OK : UNKNOWN;
  };
  const { executeWrite, listOpenWrites } = await openMockedPage(context, { write });
  await executeWrite(request);
  assert.notEqual(keys.at(-1), keys[0]);
  assert.equal((await listOpenWrites())[0]?.key, keys.at(-1));
});

test("the second click of a double click retries no write", async (context) => {
  const { page, executeWrite, listOpenWrites } = await openMockedPage(context, { write: () => UNKNOWN });
  await assert.rejects(executeWrite({ create_drop: { item: "sunblade" } }), /No final result/);
  await page.getByRole("button", { name: "Retry" }).hover();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  assert.equal((await listOpenWrites())[0].sentRequests.length, 1);
  await clickButton(page, "Retry");
  assert.equal((await listOpenWrites())[0].sentRequests.length, 2);
});

/** Calls interruptSwitch with the mocked page before the first response to a switch, which must still reach every region. */
async function checkSwitchCompletes(context, interruptSwitch) {
  let interruption;
  const write = async (region) => {
    if (!interruption) {
      interruption = interruptSwitch(mocked);
      await interruption;
    }
    return createIsolatedResponse(region);
  };
  const mocked = await openMockedPage(context, { write });
  assert.deepEqual((await mocked.executeWrite(createSwitch(false))).unconfirmed_regions, []);
}

test("a read-only token cannot abort a running switch", async (context) => {
  const token = `header.${Buffer.from(JSON.stringify({ role: "read_only" })).toString("base64url")}.signature`;
  for (const name of ["Retry", "Forget"]) {
    await checkSwitchCompletes(context, async ({ page }) => {
      // The token is restored synchronously, so that no poll sends it.
      const clickWithToken = async (button, [path, readOnlyToken]) => {
        const { getToken, setToken } = await import(path);
        const operatorToken = getToken();
        setToken(readOnlyToken);
        button.click();
        setToken(operatorToken);
      };
      await page.getByRole("button", { name }).evaluate(clickWithToken, ["./api.js", token]);
    });
  }
});

test("a submission that cannot list its deciders does not abort a running switch", async (context) => {
  await checkSwitchCompletes(context, async ({ page, executeWrite }) => {
    await page.route("**/api/deciders?*", (route) => route.fulfill({ status: 503, body: "no node answers" }));
    await assert.rejects(executeWrite(createSwitch(false)), /no node answers/);
  });
});

/** Starts a switch, and returns once it has received a response while a later submission waits for decidersRoute. The clock is stopped. */
async function startOverlappingSwitches(context) {
  let laterSubmission;
  const write = async (region) => {
    if (!laterSubmission) {
      laterSubmission = executeWrite(createSwitch(false)).catch((error) => error);
      await decidersRoute;
    }
    return createIsolatedResponse(region);
  };
  const { page, executeWrite, listOpenWrites } = await openMockedPage(context, { write });
  await page.clock.setFixedTime(TIMESTAMP / 1000);
  let resolveDecidersRoute;
  const decidersRoute = new Promise((resolve) => {
    resolveDecidersRoute = resolve;
  });
  await page.route("**/api/deciders?*", (route) => (laterSubmission ? resolveDecidersRoute(route) : route.fallback()));
  // The timer sets isWriteResponseHandled after the microtasks in which the switch handles its response.
  await page.evaluate(() => {
    const parseJson = Response.prototype.json;
    Response.prototype.json = async function () {
      const body = await parseJson.call(this);
      if (this.url.includes("/api/write?")) {
        setTimeout(() => Object.assign(globalThis, { isWriteResponseHandled: true }));
      }
      return body;
    };
  });

  const runningSwitch = executeWrite(createSwitch(false)).catch((error) => error);
  await page.waitForFunction(() => globalThis.isWriteResponseHandled);
  return { page, listOpenWrites, runningSwitch, laterSubmission, decidersRoute: await decidersRoute };
}

test("a switch completes if its response arrives during a failing api/deciders", async (context) => {
  const { listOpenWrites, runningSwitch, laterSubmission, decidersRoute } = await startOverlappingSwitches(context);
  await decidersRoute.fulfill({ status: 503, body: "no node answers" });
  assert.match((await laterSubmission).message, /no node answers/);
  assert.deepEqual((await runningSwitch).unconfirmed_regions, []);
  assert.deepEqual(await listOpenWrites(), []);
});

test("a switch is superseded if its response arrives during a successful api/deciders", async (context) => {
  const { runningSwitch, laterSubmission, decidersRoute } = await startOverlappingSwitches(context);
  await decidersRoute.fallback();
  assert.deepEqual((await laterSubmission).unconfirmed_regions, []);
  assert.match(String(await runningSwitch), /A later action has replaced this one/);
});

test("a switch stops waiting for a submission that never lists its deciders, and stays listed", async (context) => {
  const { page, listOpenWrites, runningSwitch } = await startOverlappingSwitches(context);
  await page.clock.setFixedTime(TIMESTAMP / 1000 + 3_600_000);
  assert.match(String(await runningSwitch), /A later action has replaced this one/);
  assert.deepEqual(listRegions((await listOpenWrites())[0].earlierWrites), ["europe"]);
});

const createFreeze = (player) => ({ player, freeze_player: { frozen: true } });

test("a freeze does not accept the replayed result of another spelling of its player", async (context) => {
  for (const players of [
    ["europe:042", "europe:42"],
    ["europe:0", "europe:000"],
  ]) {
    const keys = new Set();
    const write = (_, { player, idempotency_key: key }) => {
      keys.add(key);
      return player === players[0] ? UNKNOWN : OK;
    };
    const { executeWrite } = await openMockedPage(context, { write });
    await assert.rejects(executeWrite(createFreeze(players[0])), /No final result/);
    await executeWrite(createFreeze(players[1]));
    assert.equal(keys.size, 2);
  }
});

test("a freeze with an invalid region does not replace the open write of a valid one", async (context) => {
  const invalid = { outcome: "OUTCOME_ERROR", error: { code: "invalid_argument", message: "unknown region" } };
  const { executeWrite, listOpenWrites } = await openMockedPage(context, { write: (region) => (region === "europe" ? UNKNOWN : invalid) });
  await assert.rejects(executeWrite(createFreeze("europe:42")), /No final result/);
  const records = await listOpenWrites();
  await assert.rejects(executeWrite(createFreeze("Europe:42")), /invalid_argument/);
  assert.deepEqual(await listOpenWrites(), records);
});

const KEY_CONFLICT = { outcome: "OUTCOME_ERROR", error: { code: "key_conflict", message: "the key is used" } };
const PENDING = { outcome: "OUTCOME_PENDING" };

test("a control stays listed after a key_conflict until its key has a final result", async (context) => {
  let rescheduleKey;
  let statusResponse;
  const write = (_, { control_drop: control, idempotency_key: key }) => {
    rescheduleKey ??= key;
    return control.action === "DROP_ACTION_RESCHEDULE" ? PENDING : key === rescheduleKey ? KEY_CONFLICT : OK;
  };
  const read = (_, { get_request_status: query }) =>
    query?.player === "europe:0" && query.idempotency_key === rescheduleKey ? statusResponse : UNREACHABLE;
  const { executeWrite, listOpenWrites } = await openMockedPage(context, { write, read });
  await assert.rejects(executeWrite(createControl("RESCHEDULE")), /No final result/);
  const listKeys = ({ earlierWrites }) => earlierWrites.map(({ key }) => key);
  for (statusResponse of [{ request_status: PENDING }, UNREACHABLE]) {
    assert.deepEqual(listKeys(await executeWrite(createControl("RESUME"))), [rescheduleKey]);
    assert.deepEqual((await listOpenWrites()).map(listKeys), [[rescheduleKey]]);
  }
  statusResponse = { request_status: OK };
  assert.deepEqual(listKeys(await executeWrite(createControl("RESUME"))), []);
  assert.deepEqual(await listOpenWrites(), []);
});

test("a control that is superseded while it reads the status of a key sends no new key", async (context) => {
  const actions = [];
  let rescheduleKey;
  let laterSubmission;
  const write = (_, { control_drop: control, idempotency_key: key }) => {
    rescheduleKey ??= key;
    if (key === rescheduleKey) {
      return control.action === "DROP_ACTION_RESCHEDULE" ? PENDING : KEY_CONFLICT;
    }
    actions.push(control.action);
    return OK;
  };
  const read = async (_, { get_request_status: query }) => {
    if (query && !laterSubmission) {
      laterSubmission = executeWrite(createControl("PAUSE"));
      await laterSubmission;
    }
    return query ? { request_status: OK } : UNREACHABLE;
  };
  const { executeWrite } = await openMockedPage(context, { write, read });
  await assert.rejects(executeWrite(createControl("RESCHEDULE")), /No final result/);
  await assert.rejects(executeWrite(createControl("RESUME")), /A later action has replaced this one/);
  assert.deepEqual(actions, ["DROP_ACTION_PAUSE"]);
});

test("a pause is sent to the next region while the drop's creator has no quorum", async (context) => {
  const unavailable = { outcome: "OUTCOME_REFUSED", error: { code: "unavailable", message: "the shard has not received the drop yet" } };
  // Without a timestamp the pause has no not_after, so a region that lacks the drop sends it to the creator.
  for (const [timestamp, response] of [
    [TIMESTAMP, unavailable],
    [0, PENDING],
  ]) {
    const { deciders, executeWrite, listOpenWrites } = await openMockedPage(context, {
      write: (region) => (region === "oceania" ? createIsolatedResponse(region) : response),
      clock: () => timestamp,
    });
    deciders.shift();
    assert.deepEqual((await executeWrite(createControl("PAUSE"))).unconfirmed_regions, ["europe", "asia"]);
    assert.deepEqual(listRegions((await listOpenWrites())[0].earlierWrites), ["asia"]);
  }
});

/** Returns two mocked pages that share their storage. The second has the dialog functions, and accepts no dialog by itself. */
async function openMockedWindows(context, handlers) {
  const profile = await world.openProfile();
  const first = await openMockedPage(context, handlers, profile);
  const second = await openMockedPage(context, handlers, profile);
  const observer = await openMockedPage(context, handlers, profile);
  context.after(() => profile.close());
  second.page.removeAllListeners("dialog");
  await second.page.getByRole("navigation").getByRole("link", { name: "Controls" }).click();
  /** Clicks button, calls duringDialog, and answers the dialog once the first page's records have reached a third page. */
  const clickWithDialog = async (button, duringDialog, answer = "accept") => {
    const opened = second.page.waitForEvent("dialog");
    await button.evaluate((element) => setTimeout(() => element.click()));
    const dialog = await opened;
    await duringDialog();
    const expected = JSON.stringify(await first.listOpenWrites());
    while (JSON.stringify(await observer.listOpenWrites()) !== expected);
    await dialog[answer]();
  };
  const switchButton = findPanel(second.page, "Feature switches").getByRole("button", { name: "Apply" });
  return { first, second: { ...second, clickWithDialog, switchButton } };
}

test("a switch reuses the key that another window has stored during its confirmation", async (context) => {
  const keys = new Set();
  const write = (_, { set_switch: change, idempotency_key: key }) => {
    keys.add(key);
    return change.enabled ? UNKNOWN : OK;
  };
  const { first, second } = await openMockedWindows(context, { write });
  await second.clickWithDialog(second.switchButton, () => assert.rejects(first.executeWrite(createSwitch(true)), /No final result/));
  await second.page.getByText("Done: Disable trading").waitFor();
  assert.equal(keys.size, 1);
});

test("a window has every change that another window has stored during its confirmation", async (context) => {
  const { first, second } = await openMockedWindows(context, {});
  const modulePath = "./open_writes.js";
  await second.page.evaluate(async (path) => {
    const { confirmAction, findOpenWrite } = await import(path);
    const button = Object.assign(document.createElement("button"), { id: "confirm-and-read" });
    button.addEventListener("click", () => {
      globalThis.readResult = confirmAction("Read?").then(() => findOpenWrite("counter")?.description);
    });
    document.body.append(button);
  }, modulePath);
  const saveRecords = async ([path, saveCount]) => {
    const { saveOpenWrite } = await import(path);
    for (let index = 1; index <= saveCount; index++) {
      saveOpenWrite({ subject: "counter", description: `${index} of ${saveCount}`, startedAt: 1 });
    }
  };
  for (const saveCount of [2, 3, 8, 30, 200, 1000]) {
    await second.clickWithDialog(second.page.locator("#confirm-and-read"), () => first.page.evaluate(saveRecords, [modulePath, saveCount]));
    assert.equal(await second.page.evaluate(() => globalThis.readResult), `${saveCount} of ${saveCount}`);
  }
});

test("a running switch is superseded by another window during an unrelated confirmation", async (context) => {
  const { first, second } = await openMockedWindows(context, { write: () => UNKNOWN });
  // The switch receives its response in the dialog's task, so before any task can update the storage.
  await second.page.evaluate(() => {
    const [parseJson, showDialog] = [Response.prototype.json, confirm];
    Response.prototype.json = async function () {
      const body = await parseJson.call(this);
      if (!this.url.includes("/api/write?")) {
        return body;
      }
      return new Promise((resolve) => {
        globalThis.isResponseHeld = true;
        globalThis.confirm = (message) => {
          resolve({ outcome: "OUTCOME_OK" });
          return showDialog(message);
        };
      });
    };
  });
  const runningSwitch = second.executeWrite(createSwitch(true)).catch((error) => error);
  await second.page.waitForFunction(() => globalThis.isResponseHeld);
  await second.clickWithDialog(
    second.switchButton,
    () => assert.rejects(first.executeWrite(createSwitch(false)), /No final result/),
    "dismiss",
  );
  assert.match(String(await runningSwitch), /A later action has replaced this one/);
  assert.deepEqual((await first.listOpenWrites())[0].request, createSwitch(false));
});

test("Forget keeps an action that another window has submitted during its confirmation", async (context) => {
  const { first, second } = await openMockedWindows(context, { write: () => UNKNOWN });
  const submitSwitch = (enabled) => assert.rejects(first.executeWrite(createSwitch(enabled)), /No final result/);
  const button = second.page.getByRole("button", { name: "Forget" });
  await submitSwitch(true);
  await second.clickWithDialog(button, () => submitSwitch(false));
  await second.page.getByText("Nothing was forgotten").waitFor();
  assert.deepEqual((await second.listOpenWrites())[0].request, createSwitch(false));
  await second.clickWithDialog(button, () => undefined);
  await findPanel(first.page, "Writes in flight").waitFor({ state: "detached" });
});

const NON_SETTING_FORMS = [
  { title: "Create a drop", buttonName: "Create", values: { stock_count: "200", price: "500" } },
  {
    title: "Compensate",
    buttonName: "Compensate",
    values: { player: "europe:42", entryId: "1", asset: "gold", quantity: "1000", reason: "ticket" },
  },
  { title: "Cancel a listing", buttonName: "Cancel listing", values: { listingId: "1" } },
];

/** Returns two windows in which the write of form is open, and the keys sent so far. Each response is state.response. */
async function openWindowsWithWrite(context, { title, buttonName, values }) {
  const [keys, state] = [[], { response: UNKNOWN }];
  const write = (_, { idempotency_key: key }) => {
    keys.push(key);
    return state.response;
  };
  const { first, second } = await openMockedWindows(context, { write });
  const panel = findPanel(second.page, title);
  for (const [name, value] of Object.entries(values)) {
    await panel.locator(`[name=${name}]`).fill(value);
  }
  const button = panel.getByRole("button", { name: buttonName, exact: true });
  /** Submits the form in the second window, and waits for the end of its action. */
  const submitForm = async (duringDialog, answer) => {
    await second.clickWithDialog(button, duringDialog, answer);
    await button.click({ trial: true });
  };
  await submitForm(() => undefined);
  await findPanel(first.page, "Writes in flight").waitFor();
  const [{ request }] = await first.listOpenWrites();
  const completeWrite = () => {
    state.response = OK;
    return first.executeWrite(request);
  };
  return { first, second, keys, state, request, submitForm, completeWrite };
}

for (const form of NON_SETTING_FORMS) {
  test(`"${form.title}" reuses the key of a write that completes during its confirmation`, async (context) => {
    const { second, keys, submitForm, completeWrite } = await openWindowsWithWrite(context, form);
    await submitForm(completeWrite);
    assert.equal(new Set(keys).size, 1);
    assert.deepEqual(await second.listOpenWrites(), []);
    // No write is open now, so the same values are a new write.
    await submitForm(() => undefined);
    assert.equal(new Set(keys).size, 2);
  });
}

test("a confirmation keeps the key of a later write with the same values", async (context) => {
  const { first, second, keys, state, request, submitForm, completeWrite } = await openWindowsWithWrite(context, NON_SETTING_FORMS[0]);
  let laterKey;
  await submitForm(async () => {
    await completeWrite();
    state.response = UNKNOWN;
    await assert.rejects(first.executeWrite(request), /No final result/);
    laterKey = keys.at(-1);
  });
  assert.deepEqual([...new Set(keys)], [keys[0], laterKey]);
  assert.equal((await second.listOpenWrites())[0].key, laterKey);
});

test("a dismissed confirmation does not restore a write that has completed", async (context) => {
  const { second, submitForm, completeWrite } = await openWindowsWithWrite(context, NON_SETTING_FORMS[0]);
  await submitForm(completeWrite, "dismiss");
  assert.deepEqual(await second.listOpenWrites(), []);
});

test("a switch is sent to the next region after region_unreachable", async (context) => {
  const { executeWrite, listOpenWrites } = await openMockedPage(context, {
    write: (region) => (region === "europe" ? UNREACHABLE : { ...OK, unconfirmed_regions: ["europe"] }),
  });
  assert.deepEqual((await executeWrite(createSwitch(false))).unconfirmed_regions, ["europe"]);
  assert.deepEqual(listRegions((await listOpenWrites())[0].earlierWrites), ["europe"]);
});

/** Confirms requests, all submitted in one task. Returns the requests that were stored at each dialog, and each action's outcome or error. */
function confirmConsecutively(page, requests, shouldClearStorage = false) {
  const executeRequests = async ([paths, requests, shouldClearStorage]) => {
    const [{ executeConfirmedWrite }, { listOpenWrites }] = await Promise.all(paths.map((path) => import(path)));
    const storedRequests = [];
    globalThis.confirm = () => {
      globalThis.dialogCount = storedRequests.push(listOpenWrites().map(({ request }) => request));
      if (shouldClearStorage) {
        localStorage.clear(); // Another window completes the open writes during the dialog.
      }
      return true;
    };
    const results = await Promise.allSettled(requests.map((request) => executeConfirmedWrite(request, "Test")));
    return { storedRequests, outcomes: results.map(({ value, reason }) => value?.outcome ?? reason.message) };
  };
  return page.evaluate(executeRequests, [["./api.js", "./open_writes.js"], requests, shouldClearStorage]);
}

/** Returns a mocked page whose writes get no response before its second dialog, and the bodies of those writes. */
async function openPageWithHeldWrites(context) {
  const bodies = [];
  const { page } = await openMockedPage(context, {
    write: async (_, body) => {
      bodies.push(body);
      await page.waitForFunction(() => globalThis.dialogCount === 2);
      return OK;
    },
  });
  return { page, bodies };
}

const REMOVAL = { player: "europe:0", remove_listing: { listing_id: "1" } };

test("a confirmed write is stored before the next dialog opens", async (context) => {
  const { page } = await openPageWithHeldWrites(context);
  const { storedRequests, outcomes } = await confirmConsecutively(page, [REMOVAL, createControl("PAUSE")]);
  assert.deepEqual(storedRequests, [[], [REMOVAL]]);
  assert.deepEqual(outcomes, [OK.outcome, OK.outcome]);
});

test("the later of two consecutive confirmations decides a drop's state", async (context) => {
  const { page, bodies } = await openPageWithHeldWrites(context);
  const { storedRequests, outcomes } = await confirmConsecutively(page, [createControl("PAUSE"), createControl("RESUME")]);
  assert.deepEqual(storedRequests, [[], [createControl("PAUSE")]]);
  assert.equal(outcomes[1], OK.outcome);
  assert.equal(bodies.at(-1).control_drop.action, "DROP_ACTION_RESUME");
});

test("a delayed dialog reuses the key of a write that was stored during the delay", async (context) => {
  const { page, bodies } = await openPageWithHeldWrites(context);
  await confirmConsecutively(page, [REMOVAL, REMOVAL], true);
  assert.equal(bodies.length, 2);
  assert.equal(bodies[0].idempotency_key, bodies[1].idempotency_key);
});
