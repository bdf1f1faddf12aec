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
  await submitForm("Control a drop", { action: "Cancel" }, "Apply");
  await openView("Overview");
  await waitForText("Latest drop", "cancelled");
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
