// Exposes the installed package to the cases of internal/lab/conformance, whose driver_test.go defines the protocol.
import { createInterface } from "node:readline";
import { fromJsonString, type Message, toJsonString } from "@bufbuild/protobuf";
import * as sunreach from "@sulvane/sunreach";

type ClientMethod = (request: Message, options: sunreach.CallOptions) => Promise<Message> | AsyncIterable<Message>;

const { EconomyService, MarketService, HistoryService, Outcome } = sunreach;
const methods = [EconomyService, MarketService, HistoryService].flatMap((service) => service.methods);
const [token = "", ...endpoints] = process.argv.slice(2);
const queuedTokens: string[] = [];
const client = new sunreach.Client({ endpoints, token: () => queuedTokens.shift() ?? token });
const sessions = new Map<string, sunreach.Session>([["", client]]);
const controllers = new Map<string, AbortController>();

async function runCommand([id = "", name, sessionName = "", timeoutMs, isCancelled, payload = ""]: string[]) {
  const session = sessions.get(sessionName) ?? client.newSession();
  const controller = controllers.get(id) ?? new AbortController();
  sessions.set(sessionName, session);
  controllers.set(id, controller);
  const sendReply = (outcome: sunreach.Outcome, text = "", code = "", key = "") =>
    console.log([id, outcome, code, key, session.getToken(), text.replaceAll("\n", " ")].join("\t"));
  if (isCancelled === "true") {
    controller.abort();
  }
  const method = methods.find((candidate) => candidate.name === name);
  try {
    if (name === "Cancel") {
      return;
    } else if (name === "QueueToken") {
      queuedTokens.push(payload);
    } else if (name === "MergeToken") {
      session.mergeToken(payload);
    } else if (method) {
      const send = Reflect.get(session, method.localName) as ClientMethod;
      const options = { timeoutMs: Number(timeoutMs), signal: controller.signal };
      const result = send.call(session, fromJsonString(method.input, payload), options);
      if (result instanceof Promise) {
        return sendReply(Outcome.OK, toJsonString(method.output, await result));
      }
      for await (const batch of result) {
        sendReply(Outcome.UNSPECIFIED, toJsonString(method.output, batch));
      }
    } else {
      throw new Error(`method=${name} is unknown`);
    }
    sendReply(Outcome.OK);
  } catch (error) {
    const failure = error instanceof sunreach.SunreachError ? error : undefined;
    sendReply(failure?.outcome ?? Outcome.ERROR, String(error), failure?.code, failure?.key);
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  void runCommand(line.split("\t"));
}
process.exit();
