import { RetryBudget } from "./retry-budget.js";
import { type AttemptResult, isUnserved } from "./transport.js";

/** Bounds the time between two attempts of a call with a long timeout. */
const MAX_SKIP_DURATION_MS = 10_000;
/** A retry that is due within this time of the deadline may be too late, so the one before it counts as the last too. */
const DEADLINE_MARGIN_MS = 250;

/**
 * Bounds the retries of the calls for cells, or for regions, that are down. The retries within its budget are probes
 * for all of these calls, and the others are skipped until one is served.
 */
export class OutageLimiter {
  readonly #budget = new RetryBudget();
  /** When an attempt of such a call last reached its shard. */
  #servedAt = -Infinity;

  /** Takes the result of a later attempt of such a call, and returns whether that has reached its shard. */
  recordResult(result: AttemptResult): boolean {
    const isServed = !isUnserved(result) && result.detail?.code !== "region_unreachable";
    this.#servedAt = isServed ? performance.now() : this.#servedAt;
    return isServed;
  }

  /** Returns whether a retry that is due starts. The last one before the deadline does, so no call fails for a skip. */
  admitRetry(attemptedAt: number, deadline: number, nextDelayMs: number): boolean {
    const isLast =
      performance.now() + nextDelayMs >= Math.min(deadline - DEADLINE_MARGIN_MS, attemptedAt + MAX_SKIP_DURATION_MS);
    return this.#servedAt >= attemptedAt || isLast || this.#budget.takeToken();
  }
}
