// These tests drive the console in Chromium against a real world of two regions. They share that world and run in order.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { clickButton } from "./tab.js";
import { startWorld } from "./world.js";

const SELLER = "europe:7";
const MARKUP = '<img src="x" onerror="alert(1)"><b>bold</b>';
// A new drop is accepted also if a slow region has not confirmed it yet.
const ACCEPTED = /^Done: |: Not confirmed in/;

let world;
let tab;
let page;

before(async () => {
  world = await startWorld("europe", "oceania");
  tab = await world.openTab();
  page = tab.page;
});
after(() => world?.stop());
afterEach(() => tab.finishTest());

test("signing in needs a valid token, which leaves the address bar", async () => {
  await clickButton(page, "Sign out");
  await tab.submitForm("Sign in", { token: "wrong" }, "Sign in");
  await tab.waitForText("Sign in", "The token was not accepted");
  await page.goto(world.consoleUrl);
  await tab.waitForHealth("Healthy");
  assert.doesNotMatch(page.url(), /token/);
});

test("users' text stays text in search results, inventories, ledgers and errors", async () => {
  const mint = { amounts: [{ asset: "sunblade", quantity: 1, attributes: MARKUP }], reason: MARKUP };
  const minted = await tab.completeWrite({ player: SELLER, mint });
  await tab.openView("Player");
  await tab.submitForm("Look up", { subject: SELLER }, "Open");
  await tab.waitForText("Inventory", MARKUP);
  await tab.waitForText("Ledger", MARKUP);
  await tab.findPanel("Inventory").getByRole("link", { name: minted.serial }).click();
  await tab.waitForText("Item provenance", MARKUP);
  await tab.submitForm("Look up", { subject: "<b>bold</b>:1" }, "Open");
  await tab.waitForText("Inventory", "<b>bold</b>");

  const item = { asset: "sunblade", serial: minted.serial };
  await tab.completeWrite({ player: SELLER, create_listing: { item, currency: "gold", unit_price: 9, duration_ms: 3_600_000 } });
  await tab.openView("Market");
  await tab.submitForm("Auction house", { name: "sunb", viewpoint: "oceania" }, "Search");
  await tab.waitForText("Auction house", MARKUP);
  assert.equal(await page.locator("main img, main b").count(), 0);
});

test("a listing shows its ID, and its cancellation names the item", async () => {
  const listing = tab.findPanel("Auction house").getByRole("row", { name: "Sunblade" });
  const listingId = await listing.locator(".identifier").textContent();
  await clickButton(listing, "Cancel");
  await tab.answerQuestion("Back");
  assert.equal(tab.question, `Cancel listing ${listingId} (1 Sunblade of ${SELLER})?`);
  await tab.openView("Controls");
  assert.equal(
    await tab.completeForm("Cancel a listing", { listingId }, "Cancel listing"),
    `Done: Cancel listing ${listingId} (1 Sunblade of ${SELLER}).`,
  );
  await page.goBack();
  await tab.waitForText("Auction house", "No open listing matches.");
});

test("incident controls take effect", async () => {
  await tab.openView("Controls");
  assert.match(await tab.completeForm("Feature switches", { feature: "mint_reason", reason: "exploit" }, "Apply"), /^Done: Disable/);
  await tab.findPanel("Switches in force").getByRole("row", { name: 'mint reason "exploit" off' }).waitFor();
  await assert.rejects(
    tab.completeWrite({ player: SELLER, mint: { amounts: [{ asset: "gold", quantity: 1 }], reason: "exploit" } }),
    /disabled/,
  );

  await tab.openAddress(`player/${SELLER}`);
  const entryId = await tab.findPanel("Ledger").locator("span.identifier").first().textContent();
  await tab.openView("Controls");
  const compensation = { player: SELLER, entryId, asset: "gems", quantity: "12345", reason: "support" };
  assert.match(await tab.completeForm("Compensate", compensation, "Compensate"), /^Done: Mint/);
  assert.match(await tab.completeForm("Freeze a player", { player: SELLER }, "Apply"), /^Done: Freeze/);
  assert.match(await tab.completeForm("Create a drop", { stock_count: "4", price: "1" }, "Create"), ACCEPTED);

  await tab.openAddress(`player/${SELLER}`);
  await tab.waitForText("Inventory", "frozen");
  await tab.waitForText("Inventory", "12,345");
  await tab.waitForText("Ledger", `corrects entry ${entryId}`);
  await tab.openView("Overview");
  await tab.waitForText("Latest drop", "of 4 sold");
  await tab.openView("Controls");
  await clickButton(tab.findPanel("Drops").getByRole("row", { name: "of 4" }), "Select");
  assert.match(await tab.completeForm("Control a drop", { action: "Cancel" }, "Apply"), ACCEPTED);
  await tab.openView("Overview");
  await tab.waitForText("Latest drop", "cancelled");
});

test("an open page shows what other callers change", async (context) => {
  const [player, other] = ["europe:20", await world.openTab()];
  context.after(() => other.close());
  await other.mintAssets(player, { asset: "gold", quantity: 100 });
  const { id } = await other.completeWrite({ create_drop: { item: "sunblade", currency: "gold", price: 1, stock_count: 6 } });
  await tab.openView("Controls");
  await tab.waitForText("Drops", "0 of 6");
  await other.completeWrite({ player, buy_drop: { drop_id: id } });
  await tab.waitForText("Drops", "1 of 6");

  await tab.openAddress(`player/${player}`);
  await tab.findPanel("Inventory").getByRole("cell", { name: "99", exact: true }).waitFor();
  await other.mintAssets(player, { asset: "gold", quantity: 678 });
  await other.completeWrite({ player, freeze_player: { frozen: true } });
  await tab.waitForText("Inventory", "777");
  await tab.waitForText("Inventory", "frozen");
  await tab.waitForText("Ledger", "+678");
});

test("a scheduled drop is listed after a reload, and cancelling it leaves the live one open", async () => {
  const opening = new Date(Date.now() + 86_400_000).toISOString().slice(0, 16);
  const terms = new RegExp(`7 copies of \\w+ for 4,321 \\w+, opening at .*${opening.slice(11)}:00 UTC`);
  await tab.openView("Controls");
  assert.match(await tab.completeForm("Create a drop", { stock_count: "7", price: "4321", opens_at: opening }, "Create"), ACCEPTED);
  assert.match(tab.question, terms);
  await page.reload();
  const findRow = (text) => tab.findPanel("Drops").getByRole("row", { name: text });
  await findRow("4,321").getByText("unannounced").waitFor();
  assert.equal(await tab.findPanel("Control a drop").getByLabel("Drop ID").inputValue(), "");
  await clickButton(findRow("4,321"), "Select");
  assert.match(await tab.completeForm("Control a drop", { action: "Cancel" }, "Apply"), ACCEPTED);
  assert.match(tab.question, terms);
  await findRow("4,321").getByText("cancelled").waitFor();
  await findRow("1 of 6").getByText("open", { exact: true }).waitFor();
});

test("an item without an open listing has a price history", async () => {
  const listingId = await tab.createListing("europe:30", { asset: "iron_ore", quantity: 1 }, { unit_price: 73 });
  await tab.mintAssets("europe:31", { asset: "gold", quantity: 73 });
  await tab.completeWrite({ player: "europe:31", buy: { listing_id: listingId, quantity: 1, currency: "gold", max_unit_price: 73 } });
  await tab.openView("Market");
  await tab.submitForm("Price history", { price_asset: "iron_ore", price_currency: "gold" }, "Show");
  await tab.findPanel("Price history").getByRole("row", { name: "73" }).waitFor();
});

test("a drop sells out while currency is conserved", async () => {
  await tab.openView("Overview");
  await clickButton(page, "Start a drop");
  await tab.waitForText("Latest drop", "sold out");
  await tab.waitForText("Latest drop", "200 of 200 sold");
  await tab.waitForText("Money supply", "Conserved on 12 of 12 shards");
});

test("a cut link queues transfers and marks listings until it heals", async () => {
  await clickButton(page, "Start traffic");
  await tab.waitForText("Committed writes", /^[1-9]\d\d/);
  await clickButton(page, "Cut the link between europe and oceania");
  await tab.waitForText("World", /cut · [1-9]/);
  await clickButton(page, "Stop traffic");
  await tab.openAddress("market?viewpoint=oceania");
  await tab.waitForText("Auction house", "unreachable");
  await tab.openView("Overview");
  await clickButton(page, "Repair everything");
  await tab.waitForHealth("Healthy");
  await tab.waitForText("Outbox between regions", /^0messages/);
});

test("a flooded player shows as a hot key", async () => {
  await clickButton(page, "Flood a player");
  await tab.findPanel("Hot keys").getByRole("link").click();
  await tab.waitForText("Ledger", "mint: tip");
});

test("the console outlives a killed node", async () => {
  await tab.openView("Nodes");
  const row = tab.findPanel("Nodes").getByRole("row", { name: "europe-1-a" });
  await clickButton(row, "Kill");
  await row.getByText("no answer").waitFor();
  await clickButton(row, "Restart");
  await tab.waitForHealth("Healthy");
});
