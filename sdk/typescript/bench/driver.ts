// Runs the jobs of `sunreach bench-api` through the client. It reads one JSON job per line, and writes one result each.
import { createInterface } from "node:readline";
import { type DescMethod, fromJson, type JsonValue } from "@bufbuild/protobuf";
import { Client, EconomyService, HistoryService, MarketService } from "../src/index.js";

interface Job {
  endpoint: string;
  token: string;
  method: string;
  concurrency: number;
  requests: JsonValue[];
}

const methods: DescMethod[] = [EconomyService, MarketService, HistoryService].flatMap((service) => service.methods);

async function runJob(job: Job) {
  const client = new Client({ endpoints: [job.endpoint], token: job.token, attemptTimeoutMs: 10_000 });
  const method = methods.find(({ name }) => name === job.method);
  if (!method) {
    throw new Error(`method=${job.method} is not in the schema`);
  }
  const call = Reflect.get(client, method.localName).bind(client);
  const requests = job.requests.map((json) => fromJson(method.input, json)).values();
  const latencies: number[] = [];
  const [startTime, startUsage] = [process.hrtime.bigint(), process.cpuUsage()];
  const runWorker = async () => {
    for (const request of requests) {
      const sentAt = process.hrtime.bigint();
      await call(request);
      latencies.push(Number(process.hrtime.bigint() - sentAt));
    }
  };
  await Promise.all(Array.from({ length: job.concurrency }, runWorker));
  const { user, system } = process.cpuUsage(startUsage);
  return { latencies, elapsed: Number(process.hrtime.bigint() - startTime), clientCPU: (user + system) * 1000 };
}

for await (const line of createInterface({ input: process.stdin })) {
  console.log(JSON.stringify(await runJob(JSON.parse(line))));
}
