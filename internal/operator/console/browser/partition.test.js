// These tests share a world of two regions whose link is cut, and run in order. The console reaches both.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { waitUntil } from "./tab.js";
import { startWorld } from "./world.js";

const TERMS = { item: "sunblade", currency: "gold", price: 1, stock_count: 4 };
const WEEK_MS = 7 * 86_400_000;

let world;
let tab;
const dropIds = {};

async function findDrop(id, region) {
  const { drop_page: page } = await tab.completeRead({ list_drops: { page_size: 1, page_token: id } }, region);
  return (page.drops ?? page.unavailable_drops)?.[0];
}

before(async () => {
  world = await startWorld("europe", "oceania");
  tab = await world.openTab();
  const opensAt = `${Date.now() + WEEK_MS}000`;
  dropIds.hidden = (await tab.completeWrite({ create_drop: { ...TERMS, opens_at: opensAt, announces_at: opensAt } })).id;
  dropIds.shared = (await tab.completeWrite({ create_drop: TERMS })).id;
  await waitUntil(async () => (await findDrop(dropIds.shared, "oceania"))?.drop_id === dropIds.shared);
  await tab.injectFault({ kind: "cut", target: "europe", peer: "oceania" });
  await tab.waitForText("Problems", "region europe cannot reach region oceania");
  await tab.waitForText("Problems", "region oceania cannot reach region europe");
});
after(() => world?.stop());
afterEach(() => tab.finishTest());

test("the market labels lots, and reads listings, prices and rankings from the chosen region", async () => {
  const player = "oceania:7";
  await tab.createListing(player, { asset: "iron_ore", quantity: 5 }, { auction: { starting_bid: 50 } });
  await tab.openView("Market");
  await tab.submitForm("Auction house", { currency: "gold", viewpoint: "oceania" }, "Search");
  const row = tab.findPanel("Auction house").getByRole("row", { name: player });
  await row.getByText("gold bid for all 5").waitFor();
  await tab.waitForText("Leaderboard", "Stale: europe.");
  await row.getByRole("link", { name: "Iron" }).click();
  await tab.waitForText("Price history", "Incomplete: recent sales of europe");
});

test("a search names the region whose new listing it lacks", async (context) => {
  const other = await world.openTab(); // It has no consistency token.
  context.after(() => other.close());
  await other.openAddress("market?name=iron&viewpoint=europe");
  await other.waitForText("Auction house", "Incomplete: the index is behind for oceania.");
  assert.doesNotMatch(await other.findPanel("Auction house").innerText(), /No open listing matches/);
});

test("each region's switches are read through itself, and a switch reaches both", async () => {
  await tab.openView("Controls");
  const findRow = (name) => tab.findPanel("Switches in force").getByRole("row", { name, exact: true });
  await findRow("transfers on on").waitFor();
  assert.equal(await tab.completeForm("Feature switches", { feature: "transfers" }, "Apply"), "Done: Disable transfers.");
  await findRow("transfers off off").waitFor();
});

test("a listing can be cancelled behind a cut", async () => {
  const listingId = await tab.createListing("oceania:9", { asset: "copper_ore", quantity: 1 });
  assert.match(await tab.completeForm("Cancel a listing", { listingId }, "Cancel listing"), /^Done: Cancel listing/);
});

test("a reschedule of a hidden drop does not say that players can get it", async () => {
  const opening = new Date(Date.now() + 2 * WEEK_MS).toISOString().slice(0, 16);
  const form = ["Control a drop", { dropId: dropIds.hidden, action: "Reschedule", opens_at: opening }, "Apply"];
  const text = await waitUntil(async () => (await tab.confirmForm(...form)).match(/Not confirmed.*/)?.[0]);
  assert.equal(text, "Not confirmed in oceania. A region that lacks the action applies it when it is reachable again.");
});

test("a cancellation reaches a region that is selling behind a cut", async () => {
  const { id: localId } = await tab.completeWrite({ player: "oceania:0", create_drop: TERMS });
  for (const id of [dropIds.shared, localId]) {
    const request = { control_drop: { drop_id: id, action: "DROP_ACTION_CANCEL" } };
    await waitUntil(async () => {
      await tab.executeWrite(request).catch(() => undefined); // On an overloaded machine, a region can miss the server's probe.
      return (await findDrop(id, "oceania")).state === "cancelled";
    });
  }
});
