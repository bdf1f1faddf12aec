import { Backlog } from "./backlog.js";
import { OutageLimiter } from "./outage-limiter.js";
import { RetryBudget } from "./retry-budget.js";
import { type AttemptResult, type HttpCall, isNoRouteRefusal } from "./transport.js";

const SCAN_QUERIES = ["list_ledger_entries", "get_item_history", "get_leaderboard", "get_price_history"];

/** A kind of call that a node queues apart from the others. */
export type CallClass = "write" | "read" | "search" | "scan";

/** The classes of reads divide 8,192 calls: one event loop must parse all their responses within one timeout. */
const MAX_LIVE_COUNTS: Record<CallClass, number> = { write: 8192, read: 4096, search: 2048, scan: 2048 };

/** Limits the calls of one class, so that an excess of them delays no call of another. See docs/overload.md. */
export class ClassState {
  readonly backlog: Backlog;
  readonly budget = new RetryBudget();
  /** Counts the calls that wait to retry after `overloaded`. */
  retryQueueLength = 0;
  /** The two kinds of outage are apart, so that a long cut does not use up the probes for a cell. */
  readonly #cellOutages = new OutageLimiter();
  readonly #regionOutages = new OutageLimiter();

  constructor(callClass: CallClass) {
    this.backlog = new Backlog(MAX_LIVE_COUNTS[callClass]);
  }

  /** Returns undefined unless result shows an outage. A watch is exempt, because it would be a slow probe. */
  findOutageLimiter(call: HttpCall, result: AttemptResult): OutageLimiter | undefined {
    if (call.buildWatchRetry) {
      return undefined;
    }
    if (isNoRouteRefusal(result)) {
      return this.#cellOutages;
    }
    return result.detail?.code === "region_unreachable" ? this.#regionOutages : undefined;
  }
}

export function classifyCall({ key, element }: HttpCall): CallClass {
  if (key) {
    return "write";
  }
  const [query = ""] = Object.keys(element ?? {});
  if (query === "search_listings") {
    return "search";
  }
  return SCAN_QUERIES.includes(query) ? "scan" : "read";
}
