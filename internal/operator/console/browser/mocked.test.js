// These tests mock the responses of three regions. Each has a page with its own storage.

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

let world;
before(async () => {
  world = await startWorld("--region", "europe");
});
after(() => world?.stop());

/** handlers maps a path under api/ to a function of the request's region and body that returns the response. */
async function openMockedPage(context, handlers) {
  const page = await world.openPage();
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
