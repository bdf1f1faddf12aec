import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../src/index.js";

test("the default timeout lasts while a burst of reads gets responses", async () => {
  const readCount = 22;
  let answeredCount = 0;
  // Each response takes 500 ms, as a large one does on a slow link or in a busy process.
  const send: typeof fetch = async (_, init) => {
    const { read_ids: ids } = JSON.parse(String(init?.body)) as { read_ids: number[] };
    const pull = async (controller: ReadableStreamDefaultController) => {
      await sleep(500);
      const message = { result: { read_ids: [ids[answeredCount]], reads: [{ listing: {} }] } };
      controller.enqueue(new TextEncoder().encode(`${JSON.stringify(message)}\n`));
      if (++answeredCount === readCount) {
        controller.close();
      }
    };
    return new Response(new ReadableStream({ pull }));
  };
  const client = new Client({ endpoints: ["https://a.invalid"], token: "t", fetch: send, attemptTimeoutMs: Infinity });
  await Promise.all(Array.from({ length: readCount }, () => client.getListing({ listingId: 1n })));
});
