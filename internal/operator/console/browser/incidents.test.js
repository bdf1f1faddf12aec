// These tests check that the console marks what it does not know during a fault.
// They share one world of two regions and run in order.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { clickButton, findPanel, startWorld } from "./world.js";

const OCEANIA_NODES = ["oceania-1-a", "oceania-1-b", "oceania-1-c"];

let world;
let page;

before(async () => {
  world = await startWorld("--region", "europe", "--region", "oceania");
  page = await world.openPage();
  await page.goto(world.consoleUrl);
  await waitForHealth("Healthy");
});
after(() => world?.stop());
afterEach(() => page.unrouteAll({ behavior: "ignoreErrors" }));

const openView = (name) => page.getByRole("navigation").getByRole("link", { name }).click();
const waitForHealth = (text) => page.getByRole("status").getByText(text).waitFor();
const waitForText = (panelTitle, text) => findPanel(page, panelTitle).getByText(text).first().waitFor();
const callModule = (name, ...values) =>
  page.evaluate(async ([path, name, values]) => (await import(path))[name](...values), ["./api.js", name, values]);
const injectFault = (fault) => callModule("callApi", "development/fault", fault);

async function repairWorld() {
  await openView("Overview");
  await clickButton(page, "Repair everything");
  await waitForHealth("Healthy");
}

test("a dead cell leaves the totals, the outbox and the latest drop marked as unknown", async () => {
  await Promise.all(OCEANIA_NODES.map((target) => injectFault({ kind: "kill", target })));
  await waitForText("Money supply", "Partial: 6 shards do not answer");
  await waitForText("Latest drop", "Unknown: 6 shards do not answer");
  await waitForText("Outbox between regions", "at least");
  await waitForText("Problems", "sunreach topology replace-node oceania-1-a");
  await findPanel(page, "Problems")
    .getByText(/^\d+ more$/)
    .click();
  await waitForText("Problems", "oceania/5");
});

test("repairing needs no answer from a node", async () => {
  await Promise.all(["a", "b", "c"].map((suffix) => injectFault({ kind: "pause", target: `europe-1-${suffix}` })));
  await waitForHealth("Disconnected");
  await repairWorld();
});

test("a server that stalls is not shown as healthy", async () => {
  const release = {};
  const released = new Promise((resolve) => Object.assign(release, { resolve }));
  await page.route("**/api/overview?*", (route) => released.then(() => route.continue()));
  await waitForHealth("Disconnected");
  release.resolve();
  await waitForHealth("Healthy");
});

test("an isolated node is marked, and its region's links are not drawn as cut", async () => {
  await injectFault({ kind: "cut", target: "europe-1-c" });
  await openView("Nodes");
  await findPanel(page, "Nodes").getByRole("row", { name: "europe-1-c" }).getByText("cannot reach oceania").waitFor();
  await findPanel(page, "Links").getByRole("row", { name: "europe → oceania" }).getByText(/ ms$/).waitFor();
  await repairWorld();
});

test("a redraw keeps the focus", async () => {
  const button = page.getByRole("button", { name: "Flood a player" });
  await button.focus();
  for (let count = 0; count < 3; count++) {
    await page.waitForResponse("**/api/overview?*");
  }
  assert.ok(await button.evaluate((element) => element === document.activeElement));
});

test("a second click starts no second drop", async () => {
  const results = await Promise.allSettled([0, 1].map(() => callModule("callApi", "development/drop", {})));
  assert.deepEqual(results.map(({ status }) => status).sort(), ["fulfilled", "rejected"]);
});

test("a stale bucket is marked", async () => {
  await page.route("**/api/read?*", async (route) => {
    const json = await (await route.fetch()).json();
    Object.assign(json.drop?.buckets.at(-1) ?? {}, { stale: true });
    await route.fulfill({ json });
  });
  await findPanel(page, "Latest drop").getByRole("row", { name: "oceania stale" }).waitFor();
});

test("the market labels lots, and reads prices and rankings from the chosen region", async () => {
  const [player, item] = ["oceania:7", { asset: "copper_ore", quantity: 5 }];
  const auction = { starting_bid: 50 };
  await callModule("executeWrite", { player, mint: { amounts: [item, { asset: "gold", quantity: 99 }], reason: "test" } });
  await callModule("executeWrite", { player, create_listing: { item, currency: "gold", auction, duration_ms: 3_600_000 } });
  await openView("Market");
  const panel = findPanel(page, "Auction house");
  const row = panel.getByRole("row", { name: player });
  await panel.getByLabel("Currency").selectOption("gold");
  await panel.getByLabel("As seen from").selectOption("oceania");
  const ranking = page.waitForRequest((request) => request.url().endsWith("region=oceania") && request.postDataJSON().get_leaderboard);
  do {
    await clickButton(panel, "Search");
    await page.waitForTimeout(200);
  } while (!(await row.isVisible()));
  await ranking;
  await row.getByText("gold bid for all 5").waitFor();

  await injectFault({ kind: "cut", target: "europe", peer: "oceania" });
  await waitForHealth("Degraded");
  const request = page.waitForRequest((request) => request.postDataJSON()?.get_price_history);
  await row.getByRole("link", { name: "Copper" }).click();
  assert.match((await request).url(), /region=oceania$/);
  while (!(await findPanel(page, "Price history").getByText("Incomplete: recent sales of europe").isVisible())) {
    await row.getByRole("link", { name: "Copper" }).click();
    await page.waitForTimeout(200);
  }
  await repairWorld();
});

test("prices are marked as incomplete when another region answers for a dead one", async () => {
  // europe's index gets this listing without oceania.
  const [player, item] = ["europe:7", { asset: "copper_ore", quantity: 1 }];
  await callModule("executeWrite", { player, mint: { amounts: [item, { asset: "gold", quantity: 99 }], reason: "test" } });
  await callModule("executeWrite", { player, create_listing: { item, currency: "gold", unit_price: 9, duration_ms: 3_600_000 } });
  await Promise.all(OCEANIA_NODES.map((target) => injectFault({ kind: "kill", target })));
  const isOceaniaDown = ({ links }) => links.length === 1 && !links[0].reachable;
  while (!isOceaniaDown(await callModule("callApi", "overview"))) {
    await sleep(200);
  }
  await page.reload(); // The new page has that overview, and no consistency token for the index to miss.
  await openView("Market");
  const panel = findPanel(page, "Auction house");
  await panel.getByLabel("As seen from").selectOption("oceania");
  const link = panel.getByRole("row", { name: player }).getByRole("link", { name: "Copper" });
  const clickIfPresent = () => link.evaluateAll((links) => links.map((element) => element.click()).length > 0);
  // The index may lag. The delay grows because each search discards the pending result of the previous one.
  let delayMs = 100;
  do {
    await clickButton(panel, "Search");
    delayMs *= 2;
    await sleep(delayMs);
  } while (!(await clickIfPresent()));
  await waitForText("Price history", "by hour");
  const text = await findPanel(page, "Price history").innerText();
  await repairWorld();
  assert.match(text, /Incomplete: recent sales of oceania/);
});

test("prices name the regions that the answering region cannot reach", async (context) => {
  const mockedPage = await world.openPage();
  context.after(() => mockedPage.close());
  const links = [
    { from: "europe", to: "oceania", reachable: false },
    { from: "oceania", to: "europe", reachable: false },
  ];
  const overview = { ...(await callModule("callApi", "overview")), links };
  const listing = { listing_id: "1", seller: "europe:7", item: { asset: "copper_ore", quantity: "1" }, currency: "gold", closes_at: "1" };
  const response = { listing_page: { listings: [listing] }, leaderboard: {}, price_history: {} };
  await mockedPage.route(/api\/overview/, (route) => route.fulfill({ json: overview }));
  await mockedPage.route("**/api/read?*", (route) => route.fulfill({ json: response }));
  await mockedPage.route("**/api/prices?*", (route) => route.fulfill({ json: { region: "europe", response } }));
  await mockedPage.goto(world.consoleUrl);
  await mockedPage.getByRole("navigation").getByRole("link", { name: "Market" }).click();
  const panel = findPanel(mockedPage, "Auction house");
  await panel.getByLabel("As seen from").selectOption("oceania");
  await clickButton(panel, "Search");
  await panel.getByRole("link", { name: "Copper" }).dispatchEvent("click");
  assert.match(await findPanel(mockedPage, "Price history").getByText("Incomplete").innerText(), /sales of oceania may/);
});

test("a listing can be cancelled behind a cut", async () => {
  const [player, item] = ["oceania:9", { asset: "copper_ore", quantity: 1 }];
  await callModule("executeWrite", { player, mint: { amounts: [item, { asset: "gold", quantity: 99 }], reason: "test" } });
  const listing = { item, currency: "gold", unit_price: 9, duration_ms: 3_600_000 };
  const { id } = await callModule("executeWrite", { player, create_listing: listing });
  await injectFault({ kind: "cut", target: "europe", peer: "oceania" });
  await openView("Controls");
  await page.getByLabel("Listing ID").fill(id);
  page.once("dialog", (dialog) => dialog.accept());
  await clickButton(page, "Cancel listing");
  const text = await page
    .locator("#notifications")
    .getByText(/Cancelled listing|No final result|unreachable/)
    .innerText();
  await repairWorld();
  assert.equal(text, `Cancelled listing ${id}.`);
});

test("a cancellation reaches a region that is selling behind a cut", async () => {
  const terms = { item: "sunblade", currency: "gold", price: 1, stock_count: 4 };
  const { id: sharedId } = await callModule("executeWrite", { create_drop: terms });
  await injectFault({ kind: "cut", target: "europe", peer: "oceania" });
  const { id: localId } = await callModule("executeWrite", { player: "oceania:0", create_drop: terms });
  const createCancellation = (id) => ({ control_drop: { drop_id: id, action: "DROP_ACTION_CANCEL" } });
  const write = { ...createCancellation(sharedId), player: "europe:0", idempotency_key: "cancellation" };
  while ((await callModule("callApi", "write?region=europe", write)).outcome !== "OUTCOME_OK");
  for (const id of [sharedId, localId]) {
    await callModule("executeWrite", createCancellation(id));
    const request = { list_drops: { page_size: 1, page_token: id } };
    assert.equal((await callModule("executeRead", request, "oceania")).drop_page.drops[0].state, "cancelled");
  }
  await repairWorld();
});

test("names and serials are accepted as they are displayed, and a zero balance is shown", async () => {
  const [player, gold] = ["europe:8", { asset: "gold", quantity: 3 }];
  const { serial } = await callModule("executeWrite", { player, mint: { amounts: [{ asset: "sunblade", quantity: 1 }], reason: "test" } });
  await callModule("executeWrite", { player, mint: { amounts: [gold], reason: "test" } });
  await callModule("executeWrite", { player, sink: { amounts: [gold], reason: "test" } });
  await page.evaluate((hash) => Object.assign(location, { hash }), `player/${player}`);
  const ledger = findPanel(page, "Ledger");
  await ledger.getByRole("row", { name: "sink" }).getByRole("cell", { name: "0", exact: true }).waitFor();
  await ledger.getByLabel("Asset").fill("Sunblade");
  await clickButton(ledger, "Filter");
  await ledger.getByRole("row", { name: "sink" }).waitFor({ state: "detached" });
  await waitForText("Ledger", `#${serial}`);
  await findPanel(page, "Look up").getByRole("textbox").fill(`#${serial}`);
  await clickButton(page, "Open");
  await waitForText("Item provenance", player);
});

test("the list of drops names its missing regions", async () => {
  const json = { drop_page: { missing_regions: ["oceania"] } };
  await page.route("**/api/read?*", (route) => (route.request().postDataJSON().list_drops ? route.fulfill({ json }) : route.continue()));
  await openView("Controls");
  await waitForText("Drops", /no drop/i);
  const text = await findPanel(page, "Drops").innerText();
  assert.match(text, /Incomplete: no answer from oceania/);
  assert.doesNotMatch(text, /No drop has been created/);
});

/** Returns the route of the next request for url. Later requests continue. */
function interceptRequest(url) {
  let requestCount = 0;
  return new Promise((resolve) => page.route(url, (route) => (requestCount++ === 0 ? resolve(route) : route.continue())));
}

test("a poll that is rejected during the reload does not remove a linked token", async () => {
  const reloadRoute = interceptRequest((url) => url.pathname === "/");
  const pollRoute = await interceptRequest("**/api/overview?*");
  const loaded = page.waitForEvent("load");
  await page.evaluate((hash) => setTimeout(() => Object.assign(location, { hash })), new URL(world.consoleUrl).hash);
  await reloadRoute;
  await pollRoute.fulfill({ status: 401, body: "expired" });
  await sleep(500); // The old page handles the rejection.
  await (await reloadRoute).continue();
  await loaded;
  assert.notEqual(await callModule("getToken"), null);
  await waitForHealth("Healthy");
});

test("polling outlives a cancelled reload", async () => {
  const reloadRoute = interceptRequest((url) => url.pathname === "/");
  const pollRoute = await interceptRequest("**/api/overview?*");
  await page.evaluate((hash) => setTimeout(() => Object.assign(location, { hash })), new URL(world.consoleUrl).hash);
  await (await reloadRoute).fulfill({ status: 204 }); // The browser keeps the old page.
  const nextPoll = page.waitForResponse((response) => response.url().includes("/api/overview?") && response.ok());
  await pollRoute.fulfill({ status: 503, body: "no node answers" });
  await nextPoll;
  await waitForHealth("Healthy");
});

test("a token that cannot be sent leads back to the sign-in form", async () => {
  await page.goto(`${new URL(world.consoleUrl).origin}/#token=${encodeURIComponent("eyJhb…")}`);
  await waitForText("Sign in", "The token was not accepted");
});
