import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../src/index.js";

const NODE_IDS: Record<string, string> = { "a.invalid": "1", "b.invalid": "2" };

/** Returns a client whose nodes each report their peer as stalled once the first has answered a request. */
function createClient(answer: (host: string, signal?: AbortSignal | null) => Promise<BodyInit>) {
  const watches: string[] = [];
  let stalledHost: string | undefined;
  const send: typeof fetch = async (url, init) => {
    const { host, pathname } = new URL(String(url));
    if (pathname.startsWith("/v1/nodes/")) {
      watches.push(host + pathname);
      return host === stalledHost ? Response.error() : Response.json({ stalled: true });
    }
    stalledHost ??= host;
    return new Response(await answer(host, init?.signal), { headers: { "Sunreach-Node": NODE_IDS[host] ?? "" } });
  };
  const endpoints = Object.keys(NODE_IDS).map((host) => `https://${host}`);
  return {
    client: new Client({ endpoints, token: "t", timeoutMs: 60_000, attemptTimeoutMs: Infinity, fetch: send }),
    watches,
  };
}

test("a verdict moves an outstanding call without a timeout", async () => {
  const hosts: string[] = [];
  const { client, watches } = createClient(async (host, signal) => {
    if (hosts.push(host) === 2) {
      await new Promise((_, reject) => signal?.addEventListener("abort", reject));
    }
    return "{}";
  });
  await client.getPlayer({ player: "europe:1" });
  await client.getPlayer({ player: "europe:1" });
  const [stalledHost = "", , otherHost] = hosts;
  assert.notEqual(otherHost, stalledHost);
  assert.equal(watches[0], `${otherHost}/v1/nodes/${NODE_IDS[stalledHost]}/watch`);
});

test("a verdict moves an event stream that still has heartbeats", async () => {
  const { client } = createClient(
    async (host) =>
      new ReadableStream({
        pull: async (controller) => {
          await new Promise((resolve) => setTimeout(resolve, 10));
          controller.enqueue(new TextEncoder().encode(`{"result":{"cursor":"${host}"}}\n`));
        },
      }),
  );
  const hosts = new Set<string>();
  const signal = AbortSignal.timeout(60_000);
  for await (const batch of client.streamEvents({ players: ["europe:1"] }, { signal })) {
    if (hosts.add(batch.cursor).size === 2) {
      break;
    }
  }
  assert.equal(hosts.size, 2);
});
