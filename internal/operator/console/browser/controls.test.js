// These tests lose and delay the page's requests to a real world of two regions. They share that world and run in order.

import assert from "node:assert/strict";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { clickButton, createSignal, waitUntil } from "./tab.js";
import { startWorld } from "./world.js";

const WRITE_ROUTE = "**/api/write";
const GOLD = { asset: "gold", quantity: 100 };

let world;
let tab;
let page;

before(async () => {
  world = await startWorld("europe", "oceania");
  tab = await world.openTab();
  page = tab.page;
});
beforeEach(() => tab.openView("Controls"));
after(() => world?.stop());
afterEach(() => tab.finishTest());

const transferGold = (player) =>
  tab.completeWrite({ player, transfer: { recipient: "europe:1", amounts: [{ asset: "gold", quantity: 1 }] } });
const createTransfersForm = (action) => ["Feature switches", { feature: "transfers", action }, "Apply"];
const readState = async (dropId, region) =>
  (await tab.completeRead({ list_drops: { page_size: 1, page_token: dropId } }, region)).drop_page.drops[0].state;

/** Sends body to api/write until it has a final result, and a switch until it is confirmed or superseded. Returns the WriteResponse. */
function deliverWrite(body) {
  return waitUntil(async () => {
    const { response } = await tab.completeCall("write", body);
    const isUnconfirmed = body.request.set_switch && response.unconfirmed_regions && !response.superseded_by;
    return ["OUTCOME_OK", "OUTCOME_REJECTED"].includes(response.outcome) && !isUnconfirmed && response;
  });
}

/** Submits a form whose request to api/write is lost, and returns the body of that request. */
async function submitWithoutDelivery(...form) {
  let body;
  await page.route(WRITE_ROUTE, (route) => {
    body = route.request().postDataJSON();
    return route.abort();
  });
  await waitUntil(async () => (await tab.confirmForm(...form)).includes("Failed to fetch"));
  await page.unroute(WRITE_ROUTE);
  return body;
}

/** Submits a form, lets a node execute its write, and reloads before the response arrives. Returns that response. */
async function submitAndReload(...form) {
  const held = createSignal();
  await page.route(WRITE_ROUTE, held.resolve);
  await tab.submitForm(...form);
  await tab.answerQuestion();
  const body = (await held).request().postDataJSON();
  await page.reload();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  const response = await deliverWrite(body);
  assert.equal(response.outcome, "OUTCOME_OK");
  return response;
}

/** Clicks the only Retry until it has a result, and returns the notification. */
function retryOpenWrite() {
  return waitUntil(async () => {
    await clickButton(tab.findPanel("Writes in flight"), "Retry");
    const text = await tab.readNotification();
    return (await tab.listOpenWrites()).length === 0 && text;
  });
}

test("a compensation that is submitted again after a reload pays once", async () => {
  const player = "europe:21";
  await tab.mintAssets(player, GOLD);
  const entryId = (await tab.completeRead({ list_ledger_entries: { player } })).ledger_entry_page.entries[0].id;
  const form = ["Compensate", { player, entryId, asset: "gold", quantity: "5", reason: "support", additional: "true" }, "Compensate"];
  await submitAndReload(...form);
  assert.match(await tab.completeForm(...form), /^Done: Mint/);
  assert.equal((await tab.completeRead({ get_player: { player } })).player.available[0].quantity, "105");
  await tab.findPanel("Writes in flight").waitFor({ state: "detached" });
});

test("a write in flight is shown after a reload, and a retry has its first result", async () => {
  const first = await submitAndReload("Create a drop", { stock_count: "6", price: "1" }, "Create");
  await tab.waitForText("Writes in flight", "Offer 6 copies");
  await retryOpenWrite();
  const { drops } = (await tab.completeRead({ list_drops: {} })).drop_page;
  assert.deepEqual(
    drops.map((drop) => drop.drop_id),
    [first.id],
  );
  await tab.findPanel("Writes in flight").waitFor({ state: "detached" });
});

for (const [title, values, forbid, allow, rejection] of [
  ["Freeze a player", { player: "europe:22" }, "Freeze", "Unfreeze", /player_frozen/],
  ["Feature switches", { feature: "transfers" }, "Disable", "Enable", /feature_disabled/],
]) {
  test(`"${title}" is in force when it is done, whatever became of an earlier write`, async () => {
    const player = "europe:22";
    await tab.mintAssets(player, GOLD);
    const createForm = (action) => [title, { ...values, action }, "Apply"];
    const completeAction = async (action) => assert.match(await tab.completeForm(...createForm(action)), new RegExp(`^Done: ${action}`));
    await deliverWrite(await submitWithoutDelivery(...createForm(forbid)));
    await completeAction(allow);
    await completeAction(forbid);
    await assert.rejects(transferGold(player), rejection);

    // An earlier write arrives late.
    const delayed = await submitWithoutDelivery(...createForm(allow));
    await completeAction(forbid);
    await deliverWrite(delayed);
    await assert.rejects(transferGold(player), rejection);

    // Another operator reverses a write whose response was lost.
    await deliverWrite(await submitWithoutDelivery(...createForm(forbid)));
    await deliverWrite({ request: delayed.request, key: await tab.completeCall("key", { request: delayed.request }) });
    await transferGold(player);
    await completeAction(forbid);
    await assert.rejects(transferGold(player), rejection);
    await completeAction(allow);
    assert.deepEqual(await tab.listOpenWrites(), []);
  });
}

test("a retry does not undo another operator's later switch, and says so", async () => {
  await deliverWrite(await submitWithoutDelivery(...createTransfersForm("Disable")));
  const request = { set_switch: { feature: "FEATURE_TRANSFERS", enabled: true } };
  await deliverWrite({ request, key: await tab.completeCall("key", { request }) });
  assert.match(await retryOpenWrite(), /^Disable transfers: Superseded by another action/);
  await transferGold("europe:22");
});

test("an undecided switch or pause cannot undo a later one that another region decides", async () => {
  const { id: dropId } = await tab.completeWrite({ create_drop: { item: "sunblade", currency: "gold", price: 1, stock_count: 2 } });
  await waitUntil(async () => (await readState(dropId, "oceania").catch(() => "")) === "open");
  const createDropForm = (action) => ["Control a drop", { dropId, action }, "Apply"];
  const delayed = [await submitWithoutDelivery(...createTransfersForm("Disable")), await submitWithoutDelivery(...createDropForm("Pause"))];
  await Promise.all(["a", "b", "c"].map((suffix) => tab.injectFault({ kind: "kill", target: `europe-1-${suffix}` })));
  for (const form of [createTransfersForm("Enable"), createDropForm("Resume")]) {
    await waitUntil(async () => (await tab.confirmForm(...form)).includes("Not confirmed in europe"));
  }
  assert.deepEqual(await tab.listOpenWrites(), []);
  await tab.repairWorld();
  for (const body of delayed) {
    await deliverWrite(body);
  }
  await waitUntil(() => transferGold("europe:22").catch(() => false));
  await waitUntil(async () => (await readState(dropId, "europe")) === "open");
  assert.equal(await readState(dropId, "oceania"), "open");
});

test("an invalid write leaves nothing in flight, and its error names the field", async () => {
  assert.match(await tab.completeForm("Freeze a player", { player: "nowhere:1" }, "Apply"), /invalid_argument.*player/);
  const compensation = { player: "europe:21", entryId: "12x", asset: "gold", quantity: "5", reason: "support" };
  const text = await tab.completeForm("Compensate", compensation, "Compensate");
  assert.match(text, /corrected_entry_id.*12x/);
  assert.doesNotMatch(text, /proto:|line 1/);
  assert.deepEqual(await tab.listOpenWrites(), []);
});
