// These tests run the built client in Chromium, against a mock node on another origin.
// Run them with `make test-typescript-browser`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import process from "node:process";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";

const PROTOBUF = "/node_modules/@bufbuild/protobuf/dist/esm";
const IMPORTS = {
  "@bufbuild/protobuf": `${PROTOBUF}/index.js`,
  "@bufbuild/protobuf/codegenv2": `${PROTOBUF}/codegenv2/index.js`,
  "@bufbuild/protobuf/wire": `${PROTOBUF}/wire/index.js`,
};
const CORS_HEADERS = {
  "access-control-allow-origin": "*",
  "access-control-allow-headers": "authorization, content-type",
  "access-control-max-age": "3600",
};

const servers = [];
let browser;
let page;

async function startServer(handle) {
  const server = createServer(handle).listen(0, "127.0.0.1");
  servers.push(server);
  await once(server, "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

/** Answers each write with the next [status, body] of replies, or closes the connection for "lost". */
async function startNode(replies) {
  const methods = [];
  const endpoint = await startServer(async (request, response) => {
    methods.push(request.method);
    await once(request.resume(), "end");
    const reply = request.method === "OPTIONS" ? [204] : replies.shift();
    if (reply === "lost") {
      request.socket.destroy();
    } else {
      response.writeHead(reply[0], CORS_HEADERS).end(JSON.stringify(reply[1]));
    }
  });
  return { endpoint, methods };
}

/** Returns the outcome of one write, and the number of times that the client called fetch. */
function executeWrite(endpoint) {
  return page.evaluate(async (url) => {
    const { Client, Outcome } = await import("/dist/src/index.js");
    let fetchCount = 0;
    const send = (...parameters) => {
      fetchCount++;
      return fetch(...parameters);
    };
    const client = new Client({ endpoints: [url], token: "t", fetch: send, attemptTimeoutMs: 60_000 });
    const result = await client.write({ player: "europe:1" }).catch((error) => error);
    return { outcome: Outcome[result.outcome], fetchCount };
  }, endpoint);
}

before(async () => {
  const origin = await startServer(async (request, response) => {
    if (request.url.endsWith(".js")) {
      const source = await readFile(new URL(`..${request.url}`, import.meta.url));
      response.writeHead(200, { "content-type": "text/javascript" }).end(source);
    } else {
      const importMap = `<script type="importmap">${JSON.stringify({ imports: IMPORTS })}</script>`;
      response.writeHead(200, { "content-type": "text/html" }).end(importMap);
    }
  });
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  page = await browser.newPage();
  await page.goto(origin);
});

after(async () => {
  await browser?.close();
  for (const server of servers) {
    server.close().closeAllConnections();
  }
});

const OK = [200, { outcome: "OUTCOME_OK" }];

test("a write that the browser resends after its token has expired is unknown", async () => {
  const expired = [401, { outcome: "OUTCOME_ERROR", error: { code: "unauthenticated" } }];
  const { endpoint } = await startNode([OK, "lost", expired]);
  await executeWrite(endpoint);
  assert.deepEqual(await executeWrite(endpoint), { outcome: "UNKNOWN", fetchCount: 1 });
});

test("writes share one preflight", async () => {
  const { endpoint, methods } = await startNode([OK, OK, OK]);
  for (let index = 0; index < 3; index++) {
    await executeWrite(endpoint);
  }
  assert.deepEqual(methods, ["OPTIONS", "POST", "POST", "POST"]);
});
