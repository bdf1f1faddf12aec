import type { EndpointSelector } from "./endpoint-selector.js";
import { RetryBudget } from "./retry-budget.js";
import { type AttemptResult, isNoRouteRefusal, isUnserved } from "./transport.js";

/**
 * Chooses another node for a call whose shard the client's node cannot reach, as during a cut between cells. The
 * other calls stay, because the other node probably cannot reach theirs.
 */
export class DetourSelector {
  /** The endpoint that has last served such a call. */
  #preferredIndex: number | undefined;
  /** Bounds the search for such an endpoint, because none can reach a cell that is down. */
  readonly #budget = new RetryBudget();

  constructor(private readonly endpoints: EndpointSelector) {}

  /** Returns the index of an endpoint that is not among refusingIndexes, if the call may be retried there at once. */
  selectDetour(refusingIndexes: number[]): number | undefined {
    if (this.#preferredIndex !== undefined && !refusingIndexes.includes(this.#preferredIndex)) {
      return this.#preferredIndex;
    }
    const candidates = this.endpoints.listRespondingIndexes().filter((index) => !refusingIndexes.includes(index));
    return candidates.length > 0 && this.#budget.takeToken()
      ? candidates[Math.floor(Math.random() * candidates.length)]
      : undefined;
  }

  /** Takes the result of an attempt at a detour, and returns whether the call's next attempt goes there too. */
  recordResult(index: number, result: AttemptResult): boolean {
    const hasFailed = isUnserved(result);
    if (!hasFailed) {
      this.#preferredIndex = index;
    } else if (index === this.#preferredIndex && !isNoRouteRefusal(result)) {
      this.#preferredIndex = undefined;
    }
    return !hasFailed;
  }
}
