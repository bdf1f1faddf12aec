import type { JsonObject } from "@bufbuild/protobuf";
import { Outcome } from "./generated/sunreach/v1/common_pb.js";
import { type OpenResult, openStream, readMessages } from "./message-stream.js";
import {
  type AttemptResult,
  classifyBody,
  describeFailure,
  type HttpCall,
  parseDetail,
  type ResponseBody,
  readResult,
  type Transport,
} from "./transport.js";

const MAX_BATCH_COUNT = 256;
const SEND_WINDOW_MS = 1;
/** A node sends a message every 100 ms. The margin is for a busy event loop, whose timers run before its I/O. */
const SILENCE_TIMEOUT_MS = 1000;

interface Attempt {
  call: HttpCall;
  timeoutMs: number;
  /** Only the first call has an effect. */
  finish: (result: AttemptResult | Promise<AttemptResult>) => void;
}

/** Sends concurrent attempts of one kind in one HTTP request, which costs both sides far less than one each. */
export class Batcher {
  readonly #queue: Attempt[] = [];
  #outstandingCount = 0;
  /** False once the node has denied a batch, as it does for a player token. */
  #isPermitted = true;

  constructor(
    readonly transport: Transport,
    readonly kind: "write" | "read",
  ) {}

  /** Sends call once. A call with none other outstanding leaves without waiting for the send window. */
  async attempt(call: HttpCall, timeoutMs: number): Promise<AttemptResult> {
    if (call.element === undefined || call.signal?.aborted || !this.#isPermitted) {
      return this.transport.attempt(call, timeoutMs, readResult);
    }
    const result = new Promise<AttemptResult>((finish) => this.#queue.push({ call, timeoutMs, finish }));
    if (++this.#outstandingCount === 1) {
      queueMicrotask(() => this.#flush());
    } else if (this.#queue.length === 1) {
      setTimeout(() => this.#flush(), SEND_WINDOW_MS);
    }
    return result.finally(() => this.#outstandingCount--);
  }

  #flush(): void {
    while (this.#queue.length > 1) {
      void this.#sendBatch(this.#queue.splice(0, MAX_BATCH_COUNT));
    }
    this.#sendSingly(this.#queue.splice(0));
  }

  #sendSingly(attempts: Attempt[]): void {
    for (const { call, timeoutMs, finish } of attempts) {
      finish(this.transport.attempt(call, timeoutMs, readResult));
    }
  }

  async #sendBatch(attempts: Attempt[]): Promise<void> {
    const { transport, kind } = this;
    const { endpointIndex } = transport;
    const finishers = attempts.map((attempt) => this.#watchAttempt(attempt, endpointIndex));
    const body = {
      [`${kind}_ids`]: [...attempts.keys()],
      [`${kind}s`]: attempts.map(({ call }) => call.element ?? null),
    };
    const timeoutMs = Math.max(...attempts.map((attempt) => attempt.timeoutMs));
    let result: OpenResult = await transport.attempt({ path: "/v1/batch", body }, timeoutMs, openStream);
    if (result.outcome === Outcome.ERROR) {
      // Nothing was executed. Alone, only the request at fault fails.
      this.#isPermitted &&= result.detail?.code !== "permission_denied";
      this.#sendSingly(attempts.filter((_, index) => finishers[index]?.()));
      return;
    }
    if (result.stream) {
      try {
        for await (const message of readMessages(result.stream, SILENCE_TIMEOUT_MS)) {
          const responses = (message[`${kind}s`] ?? []) as ResponseBody[];
          for (const [index, response] of responses.entries()) {
            const id = Number((message[`${kind}_ids`] as string[])[index]);
            finishers[id]?.(kind === "write" ? classifyBody(response) : classifyRead(response));
          }
        }
        result = describeFailure("the batch ended without a response", true);
      } catch (error) {
        result = describeFailure(error, true);
      }
    }
    for (const finish of finishers) {
      finish(result);
    }
  }

  /**
   * Enforces the timeout and the signal of an attempt in a batch. The returned function stops that, finishes the attempt
   * if it is given a result, and returns whether the attempt was still outstanding.
   */
  #watchAttempt({ call, timeoutMs, finish }: Attempt, endpointIndex: number): (result?: AttemptResult) => boolean {
    let isOutstanding = true;
    const stop = (result?: AttemptResult) => {
      if (!isOutstanding) {
        return false;
      }
      isOutstanding = false;
      clearTimeout(timer);
      call.signal?.removeEventListener("abort", abort);
      if (result) {
        if (!call.signal?.aborted) {
          this.transport.recordResult(endpointIndex, result);
        }
        finish(result);
      }
      return true;
    };
    const abort = () => stop(describeFailure(call.signal?.reason, true));
    const timer = setTimeout(() => stop(describeFailure("no response before the timeout", true)), timeoutMs);
    call.signal?.addEventListener("abort", abort);
    return stop;
  }
}

/** Classifies a ReadResponse, and gives it the body that the read's own route has. Every refusal has a retry_after_ms. */
function classifyRead({ error, consistency_token, ...result }: ResponseBody): AttemptResult {
  if (!error) {
    const body = Object.values(result)[0] as JsonObject;
    return { outcome: Outcome.OK, body: consistency_token ? { ...body, consistency_token } : body };
  }
  const detail = parseDetail(error);
  const outcome = detail.code === "unknown" ? Outcome.UNKNOWN : detail.retryAfterMs ? Outcome.REFUSED : Outcome.ERROR;
  return { outcome, detail };
}
