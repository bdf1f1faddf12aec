import { Backlog } from "./backlog.js";
import { RetryBudget } from "./retry-budget.js";
import type { HttpCall } from "./transport.js";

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

  constructor(callClass: CallClass) {
    this.backlog = new Backlog(MAX_LIVE_COUNTS[callClass]);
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
