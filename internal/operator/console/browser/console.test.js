// These tests drive the console in Chromium against a real world of two regions.
// They share that world and run in order. Run them with `make test-console`.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { clickButton, findPanel, startWorld } from "./world.js";

const SELLER = "europe:7";
const MARKUP = '<img src="x" onerror="alert(1)"><b>bold</b>';

let world;
let page;
const failures = [];

before(async () => {
  world = await startWorld("--region", "europe", "--region", "oceania");
  page = await world.openPage();
  page.on("pageerror", (error) => failures.push(error.stack));
  page.on("dialog", (dialog) => (dialog.type() === "confirm" ? dialog.accept() : failures.push(`dialog: ${dialog.message()}`)));
  page.on("request", (request) => {
    if (new URL(request.url()).origin !== new URL(world.consoleUrl).origin) {
      failures.push(`external request: ${request.url()}`);
    }
  });
});
after(() => world?.stop());
afterEach(() => assert.deepEqual(failures.splice(0), []));

const openView = (name) => page.getByRole("navigation").getByRole("link", { name }).click();
const waitForHealth = (text) => page.getByRole("status").getByText(text).waitFor();
const waitForText = (panelTitle, text) => findPanel(page, panelTitle).getByText(text).first().waitFor();
const executeWrite = (request) => page.evaluate(async ([path, body]) => (await import(path)).executeWrite(body), ["./api.js", request]);

async function submitForm(panelTitle, values, buttonName) {
  const panel = findPanel(page, panelTitle);
  for (const [name, value] of Object.entries(values)) {
    const control = panel.locator(`[name="${name}"]`);
    await ((await control.evaluate((element) => element.tagName)) === "SELECT" ? control.selectOption(value) : control.fill(value));
  }
  await clickButton(panel, buttonName);
}

/** Repeats a search until the results show text, because the index may lag. */
async function searchUntilShown(filters, text) {
  await openView("Market");
  const expected = findPanel(page, "Auction house").getByText(text).first();
  while (!(await expected.isVisible())) {
    await submitForm("Auction house", filters, "Search");
    await page.waitForTimeout(200);
  }
}

test("signing in needs a valid token, which leaves the address bar", async () => {
  await page.goto(new URL(world.consoleUrl).origin);
  await submitForm("Sign in", { token: "wrong" }, "Sign in");
  await waitForText("Sign in", "The token was not accepted");
  await page.goto(world.consoleUrl);
  await waitForHealth("Healthy");
  assert.doesNotMatch(page.url(), /token/);
});

test("users' text stays text in search results, inventories, ledgers and errors", async () => {
  const minted = await executeWrite({
    player: SELLER,
    mint: { amounts: [{ asset: "sunblade", quantity: 1, attributes: MARKUP }], reason: MARKUP },
  });
  await openView("Player");
  await submitForm("Look up", { subject: SELLER }, "Open");
  await waitForText("Inventory", MARKUP);
  await waitForText("Ledger", MARKUP);
  await findPanel(page, "Inventory").getByRole("link", { name: minted.serial }).click();
  await waitForText("Item provenance", MARKUP);
  await submitForm("Look up", { subject: "<b>bold</b>:1" }, "Open");
  await waitForText("Inventory", "<b>bold</b>");

  const item = { asset: "sunblade", serial: minted.serial };
  await executeWrite({ player: SELLER, create_listing: { item, currency: "gold", unit_price: 9, duration_ms: 3_600_000 } });
  await searchUntilShown({ name: "sunb", viewpoint: "oceania" }, MARKUP);
  assert.equal(await page.locator("main img, main b").count(), 0);
});

test("incident controls take effect", async () => {
  const listing = findPanel(page, "Auction house").getByRole("row", { name: "Sunblade" });
  await clickButton(listing, "Cancel");
  await page.getByText("Cancelled listing").waitFor();
  await listing.waitFor({ state: "detached" });

  await openView("Controls");
  await submitForm("Feature switches", { feature: "mint_reason", reason: "exploit" }, "Apply");
  await page.getByText("Done: Disable").waitFor();
  await findPanel(page, "Switches in force").getByRole("row", { name: 'mint reason "exploit" off' }).waitFor();
  await assert.rejects(
    executeWrite({ player: SELLER, mint: { amounts: [{ asset: "gold", quantity: 1 }], reason: "exploit" } }),
    /disabled/,
  );

  await openView("Player");
  await submitForm("Look up", { subject: SELLER }, "Open");
  const entryId = await findPanel(page, "Ledger").locator("span.identifier").first().textContent();
  await openView("Controls");
  await submitForm("Compensate", { player: SELLER, entryId, asset: "gems", quantity: "12345", reason: "support" }, "Compensate");
  await page.getByText("Done: Mint").waitFor();
  await submitForm("Freeze a player", { player: SELLER }, "Apply");
  await page.getByText("Done: Freeze").waitFor();
  await submitForm("Create a drop", { stock_count: "4", price: "1" }, "Create");
  await page.getByText("Done: Offer").waitFor();

  await openView("Player");
  await submitForm("Look up", { subject: SELLER }, "Open");
  await waitForText("Inventory", "frozen");
  await waitForText("Inventory", "12,345");
  await openView("Overview");
  await waitForText("Latest drop", "of 4 sold");
  await openView("Controls");
  await clickButton(findPanel(page, "Drops").getByRole("row", { name: "of 4" }), "Select");
  await submitForm("Control a drop", { action: "Cancel" }, "Apply");
  await page.getByText("Done: Cancel").waitFor();
  await openView("Overview");
  await waitForText("Latest drop", "cancelled");
});

const WRITE_ROUTE = "**/api/write?*";
const mintGold = (player) => executeWrite({ player, mint: { amounts: [{ asset: "gold", quantity: 100 }], reason: "test" } });
const transferGold = (player) => executeWrite({ player, transfer: { recipient: "europe:9", amounts: [{ asset: "gold", quantity: 1 }] } });
const executeRead = (request) => page.evaluate(async ([path, body]) => (await import(path)).executeRead(body), ["./api.js", request]);
const sendDirectly = (request) => page.evaluate(async ([path, body]) => (await import(path)).callApi("write", body), ["./api.js", request]);

/** Submits a form, and waits for a new notification that has text. */
async function submitAndWait(text, ...form) {
  await page.locator("#notifications").evaluate((element) => element.replaceChildren());
  await submitForm(...form);
  await page.locator("#notifications").getByText(text).waitFor();
}

/** Submits a form, lets the node execute its write, and reloads before the response arrives. Returns that response. */
async function submitAndReload(...form) {
  const held = new Promise((resolve) => page.route(WRITE_ROUTE, resolve, { times: 1 }));
  await submitForm(...form);
  const response = await (await (await held).fetch()).json();
  assert.equal(response.outcome, "OUTCOME_OK");
  await page.reload();
  return response;
}

/** Submits a form whose attempts all fail, after the node has executed them if isDelivered. Returns the last request. */
async function submitWithoutResponse(isDelivered, ...form) {
  let request;
  await page.route(WRITE_ROUTE, async (route) => {
    request = route.request().postDataJSON();
    await (isDelivered && route.fetch());
    await route.abort();
  });
  await submitAndWait(/No final result|Failed to fetch/, ...form);
  await page.unroute(WRITE_ROUTE);
  return request;
}

test("a compensation that is submitted again after a reload pays once", async () => {
  const player = "europe:21";
  await mintGold(player);
  const entryId = (await executeRead({ list_ledger_entries: { player } })).ledger_entry_page.entries[0].id;
  const form = ["Compensate", { player, entryId, asset: "gold", quantity: "5", reason: "support" }, "Compensate"];
  await openView("Controls");
  await submitAndReload(...form);
  await submitAndWait("Done: Mint", ...form);
  assert.equal((await executeRead({ get_player: { player } })).player.available[0].quantity, "105");
  assert.equal(await findPanel(page, "Writes in flight").count(), 0);
});

test("a write in flight is shown after a reload, and a retry has its first result", async () => {
  const first = await submitAndReload("Create a drop", { stock_count: "6", price: "1" }, "Create");
  await waitForText("Writes in flight", "Offer 6 copies");
  const retried = page.waitForResponse(WRITE_ROUTE);
  await clickButton(findPanel(page, "Writes in flight"), "Retry");
  assert.equal((await (await retried).json()).id, first.id);
  await findPanel(page, "Writes in flight").waitFor({ state: "detached" });
});

test("a scheduled drop is listed after a reload, and cancelling it leaves the live one open", async () => {
  const opening = new Date(Date.now() + 86_400_000).toISOString().slice(0, 16);
  const terms = new RegExp(`7 copies of \\w+ for 4,321 \\w+, opening at .*${opening.slice(11)}:00 UTC`);
  const readConfirmation = async (...submission) =>
    (await Promise.all([page.waitForEvent("dialog"), submitAndWait(...submission)]))[0].message();
  assert.match(
    await readConfirmation("Done: Offer", "Create a drop", { stock_count: "7", price: "4321", opens_at: opening }, "Create"),
    terms,
  );
  await page.reload();
  const findRow = (text) => findPanel(page, "Drops").getByRole("row", { name: text });
  await findRow("4,321").getByText("unannounced").waitFor();
  assert.equal(await findPanel(page, "Control a drop").getByLabel("Drop ID").inputValue(), "");
  await clickButton(findRow("4,321"), "Select");
  assert.match(await readConfirmation("Done: Cancel", "Control a drop", { action: "Cancel" }, "Apply"), terms);
  await findRow("4,321").getByText("cancelled").waitFor();
  await findRow("0 of 6").getByText("open", { exact: true }).waitFor();
});

test("a setting that is done is in force, whatever became of an earlier write", async () => {
  const player = "europe:22";
  await mintGold(player);
  for (const [title, values, forbid, allow, rejection] of [
    ["Freeze a player", { player }, "Freeze", "Unfreeze", /player_frozen/],
    ["Feature switches", { feature: "transfers" }, "Disable", "Enable", /feature_disabled/],
  ]) {
    const createForm = (action) => [title, { ...values, action }, "Apply"];
    await submitWithoutResponse(true, ...createForm(forbid));
    await submitAndWait(`Done: ${allow}`, ...createForm(allow));
    await submitAndWait(`Done: ${forbid}`, ...createForm(forbid));
    await assert.rejects(transferGold(player), rejection);

    // An earlier write arrives late.
    const delayed = await submitWithoutResponse(false, ...createForm(allow));
    await submitAndWait(`Done: ${forbid}`, ...createForm(forbid));
    await sendDirectly(delayed);
    await assert.rejects(transferGold(player), rejection);

    // Another operator reverses a write whose response was lost.
    await submitWithoutResponse(true, ...createForm(forbid));
    await sendDirectly({ ...delayed, not_after: undefined, idempotency_key: `another operator: ${title}` });
    await submitAndWait(`Done: ${forbid}`, ...createForm(forbid));
    await assert.rejects(transferGold(player), rejection);
    await submitAndWait(`Done: ${allow}`, ...createForm(allow));
  }
});

const DECIDERS_ROUTE = "**/api/deciders?*";
const CLOCK_ROUTE = "**/api/clock?*";
const createTransfersForm = (action) => ["Feature switches", { feature: "transfers", action }, "Apply"];

/** Is submitAndWait while europe is not among the deciders. */
async function submitInOceania(...submission) {
  await page.route(DECIDERS_ROUTE, (route) => route.fulfill({ json: [{ region: "oceania", player: "oceania:0" }] }));
  await submitAndWait(...submission).finally(() => page.unroute(DECIDERS_ROUTE));
}

/** Repeats a clock read until a node of its region answers, because a write gets no not_after if that read fails. */
async function retryClockRead(route) {
  for (;;) {
    const response = await route.fetch();
    if (response.ok() && (await response.json()) > 0) {
      return route.fulfill({ response });
    }
  }
}

test("an undecided switch or pause cannot execute after a later one that another region decides", async (context) => {
  await page.route(CLOCK_ROUTE, retryClockRead);
  context.after(() => page.unroute(CLOCK_ROUTE));
  const { id: dropId } = await executeWrite({ create_drop: { item: "sunblade", currency: "gold", price: 1, stock_count: 2 } });
  const createDropForm = (action) => ["Control a drop", { dropId, action }, "Apply"];
  for (const [createForm, forbid, allow] of [
    [createTransfersForm, "Disable", "Enable"],
    [createDropForm, "Pause", "Resume"],
  ]) {
    const delayed = await submitWithoutResponse(false, ...createForm(forbid));
    assert.equal(delayed.player, "europe:0");
    await submitInOceania(`Done: ${allow}`, ...createForm(allow));
    assert.equal((await sendDirectly(delayed)).error?.code, "unavailable");
    assert.equal(await findPanel(page, "Writes in flight").count(), 0);
  }
});

test("an undecided switch without not_after stays in flight until its own region fences it", async () => {
  const player = "europe:23";
  await mintGold(player);
  await page.route(CLOCK_ROUTE, (route) => route.fulfill({ body: "0" })); // As before cluster version 3.
  const delayed = await submitWithoutResponse(false, ...createTransfersForm("Disable"));
  await page.unroute(CLOCK_ROUTE);
  assert.equal(delayed.not_after, undefined);
  await submitInOceania(/(Done|Not final): Enable/, ...createTransfersForm("Enable"));
  assert.equal(await page.locator("#notifications").getByText("Done").count(), 0);
  await page.reload();
  await waitForText("Writes in flight", '"Disable transfers" may still execute in europe');
  await clickButton(findPanel(page, "Writes in flight"), "Retry");
  await page.getByText("Done: Enable").waitFor();
  assert.equal(await findPanel(page, "Writes in flight").count(), 0);
  assert.equal((await sendDirectly(delayed)).error?.code, "key_conflict");
  await transferGold(player);
});

/** Opens a page with its own storage, whose deciders, clocks and writes are mocked. */
async function openMockedPage(context, getTimestamp, getResponse) {
  const mockedPage = await world.openPage();
  context.after(() => mockedPage.close());
  const deciders = ["europe", "oceania"].map((region) => ({ region, player: `${region}:0` }));
  await mockedPage.route(DECIDERS_ROUTE, (route) => route.fulfill({ json: deciders }));
  await mockedPage.route(CLOCK_ROUTE, (route) => route.fulfill({ body: String(getTimestamp()) }));
  await mockedPage.route(WRITE_ROUTE, (route) => route.fulfill({ json: getResponse(route.request().postDataJSON()) }));
  await mockedPage.goto(world.consoleUrl);
  await mockedPage.getByRole("status").getByText("Healthy").waitFor();
  const executeMockedWrite = (request) =>
    mockedPage.evaluate(async ([path, body]) => (await import(path)).executeWrite(body), ["./api.js", request]);
  return { deciders, executeMockedWrite };
}

test("an undecided switch expires by the region's timestamps, not by the browser's clock", async (context) => {
  let timestamp = 1_800_000_000_000_000;
  const getResponse = (request) => {
    if (request.set_switch.enabled) {
      return { outcome: "OUTCOME_OK" };
    }
    timestamp = request.not_after - 6_000_000; // The clock stops before not_after.
    return { outcome: "OUTCOME_UNKNOWN" };
  };
  const { deciders, executeMockedWrite } = await openMockedPage(context, () => timestamp, getResponse);
  const setTrading = (enabled) => executeMockedWrite({ set_switch: { feature: "FEATURE_TRADING", enabled } });
  await assert.rejects(setTrading(false), /No final result/);
  deciders.shift();
  const { earlierWrites } = await setTrading(true);
  assert.equal(earlierWrites.length, 1);
  assert.equal(earlierWrites[0].decider.region, "europe");
});

test("a region that lacks a drop does not block its later controls", async (context) => {
  const executedActions = [];
  const getResponse = ({ player, control_drop: control }) => {
    if (player === "oceania:0") {
      return { outcome: "OUTCOME_REFUSED", error: { code: "region_unreachable", message: "region=europe" } };
    }
    executedActions.push(control.action);
    return { outcome: "OUTCOME_OK", unconfirmed_regions: ["oceania"] };
  };
  const { executeMockedWrite } = await openMockedPage(context, () => 0, getResponse);
  const actions = ["DROP_ACTION_PAUSE", "DROP_ACTION_RESUME", "DROP_ACTION_CANCEL"];
  for (const action of actions) {
    const response = await executeMockedWrite({ control_drop: { drop_id: "1", action } });
    assert.deepEqual(response.unconfirmed_regions, ["oceania"]);
  }
  assert.deepEqual(executedActions, actions);
});

test("a switch that is listing its deciders is superseded, and keeps the later write's record", async () => {
  const player = "europe:24";
  await openView("Controls");
  await mintGold(player);
  for (const isLaterDecided of [true, false]) {
    let requestCount = 0; // The handler stays installed, because removing a page's last handler releases its held requests.
    const held = new Promise((resolve) =>
      page.route(DECIDERS_ROUTE, (route) => (requestCount++ === 0 ? resolve(route) : route.continue())),
    );
    const enabled = executeWrite({ set_switch: { feature: "FEATURE_TRANSFERS", enabled: true } }).catch((error) => error);
    const decidersRoute = await held;
    const form = createTransfersForm("Disable");
    const delayed = await (isLaterDecided ? submitAndWait("Done: Disable", ...form) : submitWithoutResponse(false, ...form));
    await decidersRoute.continue();
    assert.match(String(await enabled), /A later action has replaced this one/);
    await page.unroute(DECIDERS_ROUTE);
    await assert.rejects(transferGold(player), /feature_disabled/);
    if (delayed) {
      await submitAndWait("Done: Enable", ...createTransfersForm("Enable"));
      assert.equal((await sendDirectly(delayed)).error?.code, "key_conflict");
    }
  }
});

test("a switch is repeated in a region that has not confirmed it, and names the region if it still has not", async () => {
  const players = [];
  await page.route(WRITE_ROUTE, async (route) => {
    players.push(route.request().postDataJSON().player);
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), unconfirmed_regions: ["oceania"] } });
  });
  await submitAndWait("Not confirmed in oceania: Enable trading", "Feature switches", { feature: "trading", action: "Enable" }, "Apply");
  await page.unroute(WRITE_ROUTE);
  assert.deepEqual(players, ["europe:0", "oceania:0"]);
  assert.equal(await page.locator("#notifications").getByText("Done").count(), 0);
});

test("a repetition confirms a region only by the confirmation_deadline of the first response", async () => {
  await openView("Controls");
  for (const [timestamp, repeatedDeadline, expected] of [
    ["299", "400", "Done: Enable trading"],
    ["299", undefined, "Not confirmed in oceania by its deadline: Enable trading"],
    ["300", "400", "Not confirmed in oceania by its deadline: Enable trading"],
  ]) {
    const overrides = {
      "europe:0": { unconfirmed_regions: ["oceania"], confirmation_deadline: "200" },
      "oceania:0": { unconfirmed_regions: [], timestamp, timestamp_lead: "100", confirmation_deadline: repeatedDeadline },
    };
    await page.route(WRITE_ROUTE, async (route) => {
      await route.fulfill({ json: { ...(await (await route.fetch()).json()), ...overrides[route.request().postDataJSON().player] } });
    });
    await submitAndWait(expected, "Feature switches", { feature: "trading", action: "Enable" }, "Apply");
    await page.unroute(WRITE_ROUTE);
  }
});

test("an invalid write leaves nothing in flight", async () => {
  await submitAndWait("invalid_argument", "Freeze a player", { player: "nowhere:1" }, "Apply");
  assert.equal(await findPanel(page, "Writes in flight").count(), 0);
});

test("a drop sells out while currency is conserved", async () => {
  await openView("Overview");
  await clickButton(page, "Start a drop");
  await waitForText("Latest drop", "sold out");
  await waitForText("Latest drop", "200 of 200 sold");
  await waitForText("Money supply", "Conserved on 12 of 12 shards");
});

test("a cut link queues transfers and marks listings until it heals", async () => {
  await clickButton(page, "Start traffic");
  await waitForText("Committed writes", /^[1-9]\d\d/);
  await clickButton(page, "Cut the link between europe and oceania");
  await waitForText("World", /cut · [1-9]/);
  await clickButton(page, "Stop traffic");
  await searchUntilShown({ viewpoint: "oceania" }, "unreachable");
  await openView("Overview");
  await clickButton(page, "Repair everything");
  await waitForHealth("Healthy");
  await waitForText("Outbox between regions", /^0messages/);
});

test("a flooded player shows as a hot key", async () => {
  await clickButton(page, "Flood a player");
  await findPanel(page, "Hot keys").getByRole("link").click();
  await waitForText("Ledger", "mint: tip");
});

test("the console outlives a killed node", async () => {
  await openView("Nodes");
  const row = findPanel(page, "Nodes").getByRole("row", { name: "europe-1-a" });
  await clickButton(row, "Kill");
  await row.getByText("no answer").waitFor();
  await clickButton(row, "Restart");
  await waitForHealth("Healthy");
});
