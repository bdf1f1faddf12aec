import type { JsonValue } from "@bufbuild/protobuf";
import { Batcher } from "./batcher.js";
import { SunreachError } from "./error.js";
import { Outcome } from "./generated/sunreach/v1/common_pb.js";
import { type HttpCall, sleep, type Transport } from "./transport.js";

const MIN_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 80;
/** With a constant timeout below the latency, no attempt succeeds and the retries keep the servers overloaded. */
const ATTEMPT_TIMEOUT_FACTOR = 4;

/** Retries calls by the rules of the outcomes. */
export class Caller {
  // Writes have batches of their own, so that large responses never delay them.
  readonly #writes: Batcher;
  readonly #reads: Batcher;

  constructor(readonly transport: Transport) {
    this.#writes = new Batcher(transport, "write");
    this.#reads = new Batcher(transport, "read");
  }

  /**
   * Returns the body of the successful attempt, or throws a SunreachError. It passes the consistency token of each
   * response, a rejection's too, to observeToken.
   */
  async execute(call: HttpCall, observeToken: (token: string) => void): Promise<JsonValue> {
    const deadline = performance.now() + (call.timeoutMs ?? this.transport.timeoutMs);
    // Once an attempt may have taken effect, only a final result replaces this.
    let uncertainOutcome: Outcome | undefined;
    let attemptTimeoutMs = this.transport.getAttemptTimeoutMs(call);
    for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      const attemptStart = performance.now();
      const timeoutMs = Math.min(attemptTimeoutMs, deadline - attemptStart);
      const { outcome, detail, body } = await (call.key ? this.#writes : this.#reads).attempt(call, timeoutMs);
      if (body?.consistency_token) {
        observeToken(body.consistency_token);
      }
      if (outcome === Outcome.OK) {
        return body ?? null;
      }
      if (outcome === Outcome.REJECTED) {
        throw new SunreachError(outcome, detail, call.key);
      }
      if (call.key && (outcome === Outcome.PENDING || (outcome === Outcome.UNKNOWN && !uncertainOutcome))) {
        uncertainOutcome = outcome;
      }
      // A timer can fire a millisecond early.
      if (performance.now() - attemptStart >= attemptTimeoutMs - 1) {
        attemptTimeoutMs *= ATTEMPT_TIMEOUT_FACTOR;
      }
      const isRetryable = outcome !== Outcome.ERROR && (outcome !== Outcome.PENDING || call.waitMs !== 0);
      // Jitter spreads the retries of requests that were refused together.
      const delayMs = Math.max(detail?.retryAfterMs ?? 0, backoffMs) * (1 + Math.random() / 4);
      if (!isRetryable || performance.now() + delayMs >= deadline || !(await sleep(delayMs, call.signal))) {
        throw new SunreachError(uncertainOutcome ?? outcome, detail, call.key);
      }
    }
  }
}
