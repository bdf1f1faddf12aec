// These tests check the views against a world of one region, whose responses some of them replace. Each has its own tab.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { clickButton, createSignal } from "./tab.js";
import { startWorld } from "./world.js";

const LARGE_AMOUNT = "1000000000000000";
const TERMS = { item: "sunblade", stock_count: 3, price: LARGE_AMOUNT, currency: "gold", opens_at: "1800000000000000" };
const DROP = { drop_id: "2305843009213693953", state: "open", terms: TERMS, buckets: [{ region: "europe", stale: true }] };
const LISTING = {
  listing_id: "2305843009213693955",
  seller: "europe:7",
  item: { asset: "copper_ore", quantity: "1" },
  currency: "gold",
  unit_price: LARGE_AMOUNT,
  closes_at: "1",
};

let world;
let realOverview;
before(async () => {
  world = await startWorld("europe");
  const tab = await world.openTab();
  realOverview = await tab.completeCall("overview");
  await tab.close();
});
after(() => world?.stop());

/** queries maps the name of a query to a function that returns its ReadResponse. overview replaces fields of the real one. */
async function openTab(context, { queries = {}, overview, mocks } = {}) {
  const read = async (request) => {
    const [[name, query]] = Object.entries(request);
    return queries[name] && { region: "europe", response: await queries[name](query) };
  };
  const tab = await world.openTab({ mocks: { read, overview: () => overview && { ...realOverview, ...overview }, ...mocks } });
  context.after(() => tab.close());
  return tab;
}

/** Returns the route of the next request for url. Later requests continue. */
function interceptRequest(page, url) {
  let requestCount = 0;
  return new Promise((resolve) => page.route(url, (route) => (requestCount++ === 0 ? resolve(route) : route.continue())));
}

test("a server that stalls is not shown as healthy, and values show their age", async (context) => {
  const tab = await openTab(context);
  await tab.openAddress("player/europe:1");
  await tab.waitForText("Inventory", "10,000");
  const released = createSignal();
  await tab.mockApi({ overview: () => released, read: () => released });
  await tab.waitForHealth(/Disconnected for \d+ s/);
  await tab.waitForText("Inventory", /As of \d+ s ago/);
  released.resolve();
  await tab.waitForHealth("Healthy");
  await tab.findPanel("Inventory").getByText("As of").waitFor({ state: "detached" });
});

test("the overview shows a region that is added while it is open", async (context) => {
  const tab = await openTab(context, { overview: {} });
  for (let count = 0; count < 2; count++) {
    await tab.page.waitForResponse("**/api/overview?*");
  }
  await tab.mockApi({ overview: () => ({ ...realOverview, regions: [...realOverview.regions, "oceania"] }) });
  await tab.waitForText("Regions", "oceania");
});

test("a value whose refresh fails is shown with its age and the error", async (context) => {
  const tab = await openTab(context);
  await tab.openAddress("player/europe:1");
  await tab.waitForText("Inventory", "10,000");
  await tab.mockApi({ read: () => ({ status: 503, body: "no node answers" }) });
  await tab.waitForText("Inventory", /As of \d+ s ago no node answers/);
  await tab.waitForText("Inventory", "10,000");
});

test("a redraw keeps the focus and a form's input", async (context) => {
  const tab = await openTab(context);
  await tab.openAddress("market?name=ore");
  const [input, select] = [tab.page.getByLabel("Item name"), tab.page.getByLabel("Order")];
  await select.selectOption("closing");
  await input.fill("unfinished");
  for (let count = 0; count < 3; count++) {
    await tab.page.waitForResponse("**/api/overview?*");
  }
  assert.ok(await input.evaluate((element) => element === document.activeElement));
  assert.deepEqual([await input.inputValue(), await select.inputValue()], ["unfinished", "closing"]);
});

test("Back and a reload restore the market's search, region and prices", async (context) => {
  const searchListings = ({ name }) => ({ listing_page: { listings: [{ ...LISTING, seller: `europe:${name?.length ?? 0}` }] } });
  const tab = await openTab(context, { queries: { search_listings: searchListings }, overview: { regions: ["europe", "oceania"] } });
  await tab.openView("Market");
  await tab.submitForm("Auction house", { name: "ore", viewpoint: "oceania" }, "Search");
  await tab.waitForText("Auction house", "europe:3");
  await tab.findPanel("Auction house").getByRole("link", { name: "Copper" }).click();
  await tab.waitForText("Price history", "copper_ore in gold");
  await tab.submitForm("Auction house", { name: "other", viewpoint: "europe" }, "Search");
  await tab.waitForText("Auction house", "europe:5");
  for (const navigate of [() => tab.page.goBack(), () => tab.page.reload()]) {
    await navigate();
    await tab.waitForText("Auction house", "europe:3");
    await tab.waitForText("Price history", "copper_ore in gold");
    assert.deepEqual(
      [await tab.page.getByLabel("Item name").inputValue(), await tab.page.getByLabel("As seen from").inputValue()],
      ["ore", "oceania"],
    );
  }
});

test("a later page of an inventory says that the player has changed", async (context) => {
  const getPlayer = ({ page_token: token }) => ({
    player: token ? { version: "8", changed_since_first_page: true } : { version: "7", next_page_token: "5v7" },
  });
  const tab = await openTab(context, { queries: { get_player: getPlayer } });
  await tab.openAddress("player/europe:1");
  await tab.waitForText("Inventory", "Version 7");
  assert.doesNotMatch(await tab.findPanel("Inventory").innerText(), /has changed/);
  await clickButton(tab.findPanel("Inventory"), "Next page");
  await tab.waitForText("Inventory", "The player has changed since the first page");
});

test("a reload restores the ledger's filter and page", async (context) => {
  const listEntries = ({ asset, page_token: token = "first" }) => ({
    ledger_entry_page: {
      entries: [{ id: "1", timestamp: "1", kind: "mint", reason: `${asset} on ${token}`, asset }],
      next_page_token: "second",
    },
  });
  const tab = await openTab(context, { queries: { list_ledger_entries: listEntries } });
  await tab.openAddress("player/europe:1");
  await tab.submitForm("Ledger", { asset: "gems" }, "Filter");
  await tab.waitForText("Ledger", "gems on first");
  await clickButton(tab.findPanel("Ledger"), "Next page");
  await tab.waitForText("Ledger", "gems on second");
  await tab.page.reload();
  await tab.waitForText("Ledger", "gems on second");
  await clickButton(tab.findPanel("Ledger"), "Previous page");
  await tab.waitForText("Ledger", "gems on first");
});

test("an action on a drop keeps the list's page", async (context) => {
  let state = "open";
  const listDrops = ({ page_token: token }) => ({ drop_page: token ? { drops: [{ ...DROP, state }] } : { next_page_token: "2" } });
  const write = () => {
    state = "paused";
    return { response: { outcome: "OUTCOME_OK" } };
  };
  const tab = await openTab(context, { queries: { list_drops: listDrops }, mocks: { drop: () => DROP, key: () => "key", write } });
  await tab.openView("Controls");
  await clickButton(tab.findPanel("Drops"), "Next page");
  await clickButton(tab.findPanel("Drops"), "Select");
  assert.match(await tab.confirmForm("Control a drop", {}, "Apply"), new RegExp(`^Done: Pause drop ${DROP.drop_id} \\(3 copies`));
  await tab.waitForText("Drops", "paused");
});

/** Runs in the page. Returns the text of the elements that are beyond their panel or the window, and of identifiers that wrap. */
function listUnreadableElements() {
  const isUnreadable = (element) => {
    const limit = Math.min(innerWidth, element.closest(".panel")?.getBoundingClientRect().right ?? Infinity);
    return element.getBoundingClientRect().right > limit || (element.matches(".identifier") && element.getClientRects().length > 1);
  };
  return [...document.querySelectorAll("td, button, input, select, nav a, .identifier")]
    .filter(isUnreadable)
    .map((element) => element.outerHTML);
}

test("every view is readable at 390 and 1366 px", async (context) => {
  const amounts = { minted: LARGE_AMOUNT, sunk: LARGE_AMOUNT, held: LARGE_AMOUNT, in_transit: LARGE_AMOUNT };
  const queries = {
    list_drops: () => ({ drop_page: { drops: [DROP] } }),
    watch_drop: () => ({ drop: DROP }),
    search_listings: () => ({ listing_page: { listings: [LISTING] } }),
  };
  const tab = await openTab(context, { queries, overview: { supply: [{ asset: "gold", ...amounts }], latest_drop_id: DROP.drop_id } });
  await tab.mintAssets("europe:50", { asset: "gold", quantity: LARGE_AMOUNT });
  const amount = BigInt(LARGE_AMOUNT).toLocaleString("en-US");
  for (const width of [390, 1366]) {
    await tab.openAddress("player"); // The next view is then laid out at the new width.
    await tab.findPanel("Look up").waitFor();
    await tab.page.setViewportSize({ width, height: 800 });
    for (const [address, title, text] of [
      ["overview", "Money supply", amount],
      ["nodes", "Nodes", "europe-1-a"],
      ["market", "Auction house", amount],
      ["player/europe:50", "Ledger", amount],
      ["controls", "Drops", amount],
    ]) {
      await tab.openAddress(address);
      await tab.waitForText(title, text);
      await tab.page.getByText("Loading…").first().waitFor({ state: "detached" });
      assert.deepEqual(await tab.page.evaluate(listUnreadableElements), [], `${address} at ${width} px`);
    }
    const linkTops = await tab.page.locator("nav a").evaluateAll((links) => links.map((link) => link.offsetTop));
    assert.equal(new Set(linkTops).size, 1);
  }
});

test("a malformed address gets a message that names the field", async (context) => {
  const tab = await openTab(context);
  await tab.openAddress("player/50%");
  await tab.waitForText("Inventory", /player.*50%/);
  await tab.openAddress("market?max_unit_price=1x");
  await tab.waitForText("Auction house", /max_unit_price.*1x/);
});

test("a drop shows its stale buckets and the regions that it waits for", async (context) => {
  const drop = { ...DROP, stale: true, unconfirmed_regions: ["asia"], draw: { closes_at: "1", awaited_regions: ["oceania"] } };
  const tab = await openTab(context, { queries: { watch_drop: () => ({ drop }) }, overview: { latest_drop_id: DROP.drop_id } });
  await tab.findPanel("Latest drop").getByRole("row", { name: "europe stale" }).waitFor();
  await tab.waitForText("Latest drop", "creator has no confirmation from asia");
  await tab.waitForText("Latest drop", "The draw waits for oceania");
});

test("a search shows stale regions and suspended listings", async (context) => {
  const page = { listings: [LISTING], stale_regions: ["asia"] };
  const queries = { search_listings: () => ({ listing_page: page }), get_listing: () => ({ listing: { ...LISTING, suspended: true } }) };
  const tab = await openTab(context, { queries });
  await tab.openView("Market");
  await tab.waitForText("Auction house", "Incomplete: the index is behind for asia.");
  await tab.waitForText("Auction house", "suspended");
});

test("prices name the regions that the answering region cannot reach", async (context) => {
  const links = [
    { from: "europe", to: "oceania", reachable: false },
    { from: "oceania", to: "europe", reachable: false },
  ];
  const tab = await openTab(context, { overview: { links } });
  await tab.openAddress("market?viewpoint=oceania&price_asset=copper_ore");
  await tab.waitForText("Price history", "sales of oceania may");
});

test("the list of drops names its missing regions", async (context) => {
  const tab = await openTab(context, { queries: { list_drops: () => ({ drop_page: { missing_regions: ["oceania"] } }) } });
  await tab.openView("Controls");
  await tab.waitForText("Drops", /no drop/i);
  const text = await tab.findPanel("Drops").innerText();
  assert.match(text, /Incomplete: no answer from oceania/);
  assert.doesNotMatch(text, /No drop has been created/);
});

test("the inventory shows the funds of a draw's entry once", async (context) => {
  const amounts = [{ asset: "gold", quantity: "400" }];
  const player = { version: "1", held: amounts, escrow: [{ location: "draw", amounts }] };
  const tab = await openTab(context, { queries: { get_player: () => ({ player }) } });
  await tab.openAddress("player/europe:1");
  const rows = tab.findPanel("Inventory").getByRole("row", { name: "400" });
  await rows.first().waitFor();
  assert.equal(await rows.count(), 1);
});

test("names and serials are accepted as they are displayed, and a zero balance is shown", async (context) => {
  const [tab, player, gold] = [await openTab(context), "europe:8", { asset: "gold", quantity: 3 }];
  const { serial } = await tab.mintAssets(player, { asset: "sunblade", quantity: 1 });
  await tab.mintAssets(player, gold);
  await tab.completeWrite({ player, sink: { amounts: [gold], reason: "test" } });
  await tab.openAddress(`player/${player}`);
  const sinkRow = tab.findPanel("Ledger").getByRole("row", { name: "sink" });
  await sinkRow.getByRole("cell", { name: "0", exact: true }).waitFor();
  await tab.submitForm("Ledger", { asset: "Sunblade" }, "Filter");
  await sinkRow.waitFor({ state: "detached" });
  await tab.waitForText("Ledger", `#${serial}`);
  await tab.submitForm("Look up", { subject: `#${serial}` }, "Open");
  await tab.waitForText("Item provenance", player);
});

const openTokenLink = (page) =>
  page.evaluate((hash) => setTimeout(() => Object.assign(location, { hash })), new URL(world.consoleUrl).hash);

test("a poll that is rejected during the reload does not remove a linked token", async (context) => {
  const tab = await openTab(context);
  const { page } = tab;
  const reloadRoute = interceptRequest(page, (url) => url.pathname === "/");
  const pollRoute = await interceptRequest(page, "**/api/overview?*");
  const loaded = page.waitForEvent("load");
  await openTokenLink(page);
  await reloadRoute;
  const nextPoll = page.waitForRequest("**/api/overview?*"); // The old page has handled the rejection.
  await pollRoute.fulfill({ status: 401, body: "expired" });
  await nextPoll;
  await (await reloadRoute).continue();
  await loaded;
  assert.notEqual(await tab.callModule("api", "getToken"), null);
  await tab.waitForHealth("Healthy");
});

test("polling outlives a cancelled reload", async (context) => {
  const tab = await openTab(context);
  const { page } = tab;
  const reloadRoute = interceptRequest(page, (url) => url.pathname === "/");
  const pollRoute = await interceptRequest(page, "**/api/overview?*");
  await openTokenLink(page);
  await (await reloadRoute).fulfill({ status: 204 }); // The browser keeps the old page.
  const nextPoll = page.waitForResponse((response) => response.url().includes("/api/overview?") && response.ok());
  await pollRoute.fulfill({ status: 503, body: "no node answers" });
  await nextPoll;
  await tab.waitForHealth("Healthy");
});

test("a token that cannot be sent leads back to the sign-in form", async (context) => {
  const tab = await openTab(context);
  await tab.page.goto(`${new URL(world.consoleUrl).origin}/#token=${encodeURIComponent("eyJhb…")}`);
  await tab.waitForText("Sign in", "The token was not accepted");
});

test("an open page follows a catalog update, and keeps a form's selection", async (context) => {
  const tab = await openTab(context);
  await tab.openAddress("controls");
  const currency = tab.page.getByRole("combobox", { name: "Currency" });
  await currency.selectOption("gems");
  const path = join(world.directory, "catalog.toml");
  await writeFile(
    path,
    world.runCommand("catalog", "export").replace(/^assets = \[/m, '$&{ id = 99, name = "tokens", kind = "currency" },'),
  );
  world.runCommand("catalog", "update", path);
  world.runCommand("player", "grant", "europe:77", "tokens=777");
  await currency.getByRole("option", { name: "tokens" }).waitFor({ state: "attached" });
  assert.equal(await currency.inputValue(), "gems");
  await tab.openAddress("overview");
  await tab.waitForText("Money supply", "777");
});

test("a disconnected overview shows no figure as current", async (context) => {
  const tab = await openTab(context);
  await tab.mockApi({ overview: () => ({ status: 503, body: "no node answers" }) });
  await tab.page.getByRole("alert").getByText("The world may be down").waitFor();
  assert.doesNotMatch(await tab.page.locator("main").innerText(), /nodes up|Conserved|\d\s*per second/);
});

test("mail shows in the recipient's mailbox and the provenance, and its notice has no asset", async (context) => {
  const tab = await openTab(context);
  await tab.mintAssets("europe:702", { asset: "gold", quantity: 1 });
  const { serial } = await tab.mintAssets("europe:701", { asset: "sunblade", quantity: 1 });
  const attachments = [{ asset: "sunblade", serial }];
  await tab.completeWrite({ player: "europe:701", send_mail: { recipient: "europe:702", attachments, duration_ms: 3_600_000 } });
  await tab.openAddress("player/europe:702");
  await tab.waitForText("Mailbox", `#${serial}`);
  await tab.waitForText("Ledger", "for trade, order or mail");
  assert.doesNotMatch(await tab.findPanel("Ledger").innerText(), /escrow/);
  await tab.openAddress(`player/${serial}`);
  await tab.waitForText("Item provenance", "sent by europe:701");
});

test("a moved player's old ID links to the new one", async (context) => {
  const tab = await openTab(context);
  await tab.mintAssets("europe:703", { asset: "gold", quantity: 1 });
  await tab.completeWrite({ player: "europe:703", move_player: { new_player: "europe:704" } });
  await tab.openAddress("player/europe:703");
  await tab.findPanel("Inventory").getByRole("link", { name: "europe:704" }).waitFor();
});

test("a drop shows its auctions", async (context) => {
  const terms = { ...TERMS, stock_count: undefined, price: undefined, auction_count: 3 };
  const drop = { ...DROP, terms, buckets: [], sold_auction_count: 2, open_auction_count: 1 };
  const queries = { watch_drop: () => ({ drop }), list_drops: () => ({ drop_page: { drops: [drop] } }) };
  const tab = await openTab(context, { queries, overview: { latest_drop_id: DROP.drop_id } });
  await tab.waitForText("Latest drop", "2 of 3 sold");
  await tab.openView("Controls");
  await tab.waitForText("Drops", "2 of 3 auctions sold, 1 open");
});

test("an item and the drops are read through another region if the first is isolated", async (context) => {
  const read = (request, route) => {
    const isIsolated = !route.request().url().endsWith("region=oceania");
    const missing = { missing_regions: isIsolated ? ["oceania", "asia"] : ["europe"] };
    const location = isIsolated ? { state: "unknown" } : { state: "available", player: "oceania:7" };
    const response = { item_history: { ...missing, location }, drop_page: { ...missing, drops: isIsolated ? [] : [DROP] } };
    return (request.get_item_history || request.list_drops) && { response };
  };
  const tab = await openTab(context, { mocks: { read } });
  await tab.openAddress("player/5");
  await tab.waitForText("Item provenance", "held by oceania:7");
  await tab.openView("Controls");
  await tab.waitForText("Drops", DROP.drop_id);
});

test("a past time and a signed-out tab send nothing", async (context) => {
  const tab = await openTab(context);
  await tab.openView("Controls");
  const drop = { stock_count: "1", price: "1", opens_at: "2020-01-01T00:00" };
  assert.match(await tab.confirmForm("Create a drop", drop, "Create"), /2020.* is in the past/);
  await tab.submitForm("Freeze a player", { player: "europe:1" }, "Apply");
  await tab.page.getByRole("dialog").waitFor();
  await tab.callModule("api", "setToken", null);
  await tab.answerQuestion();
  assert.match(await tab.readNotification(), /Nothing was sent/);
});

test("the map's labels are readable on a phone", async (context) => {
  const tab = await openTab(context);
  await tab.page.setViewportSize({ width: 390, height: 800 });
  assert.ok((await tab.page.locator(".region-name").first().boundingBox()).height >= 9);
});
