// Installs the packed tarball into an empty project, and uses it against `sunreach dev`.
import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { after, before, test } from "node:test";
import { pathToFileURL } from "node:url";
import type * as Package from "../src/index.js";

const executable = resolve("../../bin/sunreach");
const directory = mkdtempSync(join(tmpdir(), "sunreach-typescript-"));
const timeoutMs = 60_000;
let dev: ChildProcess;
let sunreach: typeof Package;
let client: Package.Client;
/** The HTTP endpoint of each node of europe, by node name. */
const endpoints = new Map<string, string>();

function runCommand(command: string, ...commandArguments: string[]): string {
  return execFileSync(command, commandArguments, { cwd: directory, encoding: "utf8" }).trim();
}

async function installPackage(): Promise<typeof Package> {
  const tarball = runCommand("npm", "pack", "--silent", "--ignore-scripts", resolve("."));
  writeFileSync(join(directory, "package.json"), '{"type": "module"}');
  runCommand("npm", "install", "--prefer-offline", "--no-audit", `./${tarball}`);
  writeFileSync(join(directory, "index.js"), 'export * from "@sulvane/sunreach";');
  return import(pathToFileURL(join(directory, "index.js")).href);
}

function startWorld(): Promise<string> {
  dev = spawn(executable, ["dev", "--region=europe", "--region=oceania", "--port=0"], {
    cwd: directory,
    stdio: ["ignore", "pipe", "inherit"],
  });
  return new Promise((resolveBanner, reject) => {
    let banner = "";
    dev.stdout?.on("data", (data) => {
      banner += data;
      if (banner.includes("The world is ready")) {
        resolveBanner(banner);
      }
    });
    dev.on("error", reject).on("exit", () => reject(new Error(`sunreach dev exited:\n${banner}`)));
  });
}

before(async () => {
  sunreach = await installPackage();
  const firstEndpoint = /http:\/\/[\d.:]+/.exec(await startWorld())?.[0];
  const token = runCommand(executable, "token", "issue", "game-server", "zone-1");
  const response = await fetch(`${firstEndpoint}/v1/routes`, { headers: { authorization: `Bearer ${token}` } });
  for (const node of (await response.json()).regions[0].nodes) {
    endpoints.set(node.name, `http://${node.http_address}`);
  }
  client = new sunreach.Client({ endpoints: [...endpoints.values()], token, timeoutMs });
});

after(async () => {
  if (dev?.exitCode === null && dev.kill("SIGINT")) {
    await once(dev, "exit");
  }
  rmSync(directory, { recursive: true });
});

function mint(player: string, asset: string, quantity: bigint, idempotencyKey = "") {
  const value = { reason: "test", amounts: [{ asset, quantity }] };
  return client.write({ player, idempotencyKey, operation: { case: "mint", value } });
}

async function getGold(player: string): Promise<bigint | undefined> {
  return (await client.getPlayer({ player, assets: ["gold"] })).available[0]?.quantity;
}

test("the README's example buys once across regions", async () => {
  const example = /```ts\n(.*?)```/s.exec(readFileSync("README.md", "utf8"))?.[1] ?? "";
  writeFileSync(join(directory, "example.js"), example);
  const env = {
    ...process.env,
    SUNREACH_URL: [...endpoints.values()][0],
    GAME_SERVER_TOKEN: runCommand(executable, "token", "issue", "game-server", "example"),
  };
  for (let run = 0; run < 2; run++) {
    assert.match(execFileSync("node", ["example.js"], { cwd: directory, env, encoding: "utf8" }), /paid 75/);
  }
  assert.equal(await getGold("europe:42"), 925n);
});

test("a session finds its own listing, and every read has a route", async () => {
  const [player, session] = ["oceania:10", client.newSession()];
  await mint(player, "gold", 100n);
  const { serial } = await mint(player, "sunblade", 1n, "receipt/1 100%");
  const value = { item: { asset: "sunblade", serial }, currency: "gold", unitPrice: 10n, durationMs: 3_600_000n };
  const { id } = await session.write({ player, operation: { case: "createListing", value } });
  const page = await session.searchListings({ assets: ["sunblade"] });
  assert.ok(page.listings.some((listing) => listing.listingId === id) || page.missingRegions.includes("oceania"));
  assert.equal((await session.getListing({ listingId: id })).item?.serial, serial);
  assert.equal((await session.watchListing({ id })).listingId, id);
  assert.equal((await session.listPlayerListings({ player })).listings[0]?.listingId, id);
  assert.deepEqual((await session.listPlayerBids({ player })).bids, []);
  assert.equal((await session.getRequestStatus({ player, idempotencyKey: "receipt/1 100%" })).serial, serial);
  assert.equal((await session.getItemHistory({ serial })).location?.state, "listed");
  assert.equal((await session.listLedgerEntries({ player })).entries[0]?.service, "zone-1");
  assert.deepEqual((await session.getPriceHistory({ asset: "sunblade", currency: "gold" })).points, []);
  assert.equal((await session.getLeaderboard({ kind: "richest", currency: "gold" })).regions.length, 2);
  await assert.rejects(session.getDrop({ dropId: 999_999n }), { code: "drop_not_found" });
  await assert.rejects(session.watchDrop({ id: 999_999n }), { code: "drop_not_found" });
  await assert.rejects(session.getTrade({ tradeId: 999_999n }), { code: "trade_not_found" });
  let exportedCount = 0;
  const token = runCommand(executable, "token", "issue", "read-only", "warehouse");
  const warehouse = new sunreach.Client({ endpoints: [...endpoints.values()], token, timeoutMs });
  for await (const batch of warehouse.exportLedger({ regions: ["oceania"] })) {
    exportedCount += batch.entries.filter((entry) => entry.player === player && entry.kind === "mint").length;
  }
  assert.equal(exportedCount, 2);
});

test("a player token spends its player's gold, and nothing else", async () => {
  const player = "europe:20";
  await mint(player, "gold", 10n);
  const { token } = await client.issuePlayerToken({ player });
  const browser = new sunreach.Client({ endpoints: [...endpoints.values()], token, timeoutMs });
  const value = { recipient: "europe:21", amounts: [{ asset: "gold", quantity: 11n }] };
  await assert.rejects(browser.write({ player, operation: { case: "transfer", value } }), {
    outcome: sunreach.Outcome.REJECTED,
    code: "insufficient_funds",
  });
  const operation = { case: "mint", value: { reason: "test", amounts: value.amounts } } as const;
  await assert.rejects(browser.write({ player, operation }), { code: "permission_denied" });
  // Concurrent reads: a batch for the service token, and single requests for the player's.
  for (const [reader, code] of [
    [client, "player_not_found"],
    [browser, "permission_denied"],
  ] as const) {
    const [own] = await Promise.all([
      reader.getPlayer({ player }),
      assert.rejects(reader.getPlayer({ player: "europe:21" }), { outcome: sunreach.Outcome.ERROR, code }),
    ]);
    assert.equal(own.available[0]?.quantity, 10n);
  }
});

test("writes and events happen exactly once while each node in turn is killed", async () => {
  const player = "europe:30";
  const events = client.streamEvents({ players: [player] });
  await events.next();
  let writeCount = 0;
  let isStopped = false;
  const writers = Array.from({ length: 8 }, async () => {
    for (; !isStopped; writeCount++) {
      await mint(player, "gold", 1n);
    }
  });
  const injectFault = async (kind: string, node: string) => {
    const [code] = await once(spawn(executable, ["dev", "fault", kind, node], { cwd: directory }), "exit");
    assert.equal(code, 0);
  };
  const waitUntil = async (condition: () => boolean | Promise<boolean>) => {
    for (const deadline = Date.now() + timeoutMs; !(await condition()); ) {
      assert.ok(Date.now() < deadline, "timed out");
      await new Promise((resume) => setTimeout(resume, 50));
    }
  };
  try {
    for (const node of endpoints.keys()) {
      await injectFault("kill", node);
      const expectedCount = writeCount + 50;
      await waitUntil(() => writeCount > expectedCount);
      await injectFault("restart", node);
      await waitUntil(async () => (await once(spawn(executable, ["status"], { cwd: directory }), "exit"))[0] === 0);
    }
  } finally {
    isStopped = true;
  }
  await Promise.all(writers);
  assert.equal(await getGold(player), BigInt(writeCount));
  let balance = 0n;
  for await (const batch of events) {
    for (const entry of batch.entries) {
      assert.equal(entry.balance, ++balance);
    }
    if (balance === BigInt(writeCount)) {
      break;
    }
  }
});
