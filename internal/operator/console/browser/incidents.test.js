// These tests check that the console marks what it does not know while nodes are down. They share one world of two regions and run in order.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { clickButton, waitUntil } from "./tab.js";
import { startWorld } from "./world.js";

const OCEANIA_NODES = ["oceania-1-a", "oceania-1-b", "oceania-1-c"];

let world;
let tab;
let page;

before(async () => {
  world = await startWorld("europe", "oceania");
  tab = await world.openTab();
  page = tab.page;
  await tab.waitForHealth("Healthy");
});
after(() => world?.stop());
afterEach(() => tab.finishTest());

const injectFaults = (kind, targets) => Promise.all(targets.map((target) => tab.injectFault({ kind, target })));

test("a dead cell leaves the totals, the outbox and the latest drop marked as unknown", async () => {
  await injectFaults("kill", OCEANIA_NODES);
  await tab.waitForText("Money supply", "Partial: 6 shards do not serve");
  await tab.waitForText("Latest drop", "Unknown: 6 shards do not serve");
  await tab.waitForText("Outbox between regions", "at least");
  await tab.waitForText("Problems", "sunreach topology replace-node oceania-1-a");
  await tab
    .findPanel("Problems")
    .getByText(/^\d+ more$/)
    .click();
  await tab.waitForText("Problems", "oceania/5");
});

test("the market says which region has answered for a dead one", async () => {
  await tab.openAddress("market?viewpoint=oceania&price_asset=copper_ore");
  for (const title of ["Auction house", "Price history", "Leaderboard"]) {
    await tab.waitForText(title, "Answered by europe, not by oceania.");
  }
  await tab.waitForText("Price history", "Incomplete: recent sales of oceania");
});

test("repairing needs no answer from a node", async () => {
  await tab.openView("Overview");
  await injectFaults("pause", ["europe-1-a", "europe-1-b", "europe-1-c"]);
  await tab.waitForHealth("Disconnected");
  await clickButton(page, "Repair everything");
  await tab.waitForHealth("Healthy");
});

test("a stale replica counts towards no total, and the page starts with its cell", async () => {
  const [staleNode, ...otherNodes] = OCEANIA_NODES;
  await injectFaults("pause", [staleNode]);
  await tab.mintAssets("oceania:5", { asset: "gold", quantity: 5_000_000 });
  await tab.waitForText("Money supply", /^5,0\d\d,\d{3}$/);
  await injectFaults("kill", otherNodes);
  await injectFaults("resume", [staleNode]);
  await tab.waitForText(
    "Problems",
    "Cell oceania-1 does not serve 6 of its 6 shards. No answer from oceania-1-b, oceania-1-c. It needs 2 of its 3 nodes",
  );
  await tab.waitForText("Money supply", "Partial: 6 shards do not serve");
  await tab.findPanel("Money supply").locator(".tone-warning").getByText("Conserved on 6 of 12 shards").waitFor();
  await tab.waitForHealth("1 of 2 cells serve");
  assert.equal(await page.locator("main > :first-child").getAttribute("aria-label"), "Problems");
  await tab.repairWorld();
});

test("an isolated node is marked, and its region's links are not drawn as cut", async () => {
  await tab.injectFault({ kind: "cut", target: "europe-1-c" });
  await tab.openView("Nodes");
  await tab.findPanel("Nodes").getByRole("row", { name: "europe-1-c" }).getByText("cannot reach oceania").waitFor();
  await tab.findPanel("Links").getByRole("row", { name: "europe → oceania" }).getByText(/ ms$/).waitFor();
  await tab.repairWorld();
});

test("a second click starts no second drop", async () => {
  await waitUntil(async () => {
    const results = await Promise.allSettled([0, 1].map(() => tab.callApi("development/drop", {})));
    const startedCount = results.filter(({ status }) => status === "fulfilled").length;
    assert.ok(startedCount < 2);
    return startedCount === 1;
  });
});
