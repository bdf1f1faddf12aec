import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, EconomyService, HistoryService, MarketService } from "../src/index.js";

test("the client has a method for every RPC of the schema", () => {
  const client = new Client({ endpoints: ["https://a.invalid"], token: "t" });
  const names = [EconomyService, MarketService, HistoryService].flatMap(({ method }) => Object.keys(method));
  // The client batches and watches nodes by itself, and does not route.
  assert.deepEqual(names.filter((name) => !(name in client)).sort(), ["batch", "getRoutes", "sendBatch", "watchNode"]);
});
