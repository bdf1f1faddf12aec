import { type LedgerBatch, LedgerBatchSchema } from "./generated/sunreach/v1/history_pb.js";
import { type OpenResult, openStream, readMessages } from "./message-stream.js";
import { parseResponse } from "./routes.js";
import type { HttpCall, Transport } from "./transport.js";

/** Allows for a stream's start and for two lost heartbeats. */
export const SILENCE_TIMEOUT_MS = 3000;
/** The wait before a probe doubles while the other nodes miss regions too, as during a cut between regions. */
const MIN_MISSING_TIMEOUT_MS = 2000;
const MAX_MISSING_TIMEOUT_MS = 16_000;
/** Exceeds the time that a node takes to report a silent shard. */
const COMPLETE_CONNECTION_AGE_MS = 5000;
/** How much later than a probe a working connection may deliver a shard's entries. */
const MAX_ENTRY_LAG_MS = 1500;
/** How long after its last entry a shard counts as served by the connection. */
const SERVED_SHARD_DURATION_MS = 30_000;
/** A cell's nodes are usually consecutive. So the first probe goes halfway through the list, and each further one this far beyond. */
const PROBE_STRIDE = 0.618;
const SHARD_ID_SHIFT = 48n;

/**
 * A node that is cut off from the others still sends heartbeats. So while a connection's batches have missing regions,
 * this opens the same stream on another node, and compares the two. The connection goes on meanwhile.
 */
export class LedgerProber {
  /** The index of an endpoint that serves more than the connection's. */
  betterIndex: number | undefined;
  #missingTimeoutMs = MIN_MISSING_TIMEOUT_MS;
  #waitStartedAt = performance.now();
  #missingRegionCount = 0;
  /** The time of each shard's last entry since missingRegionCount changed. */
  readonly #deliveredAt = new Map<bigint, number>();
  #isProbing = false;
  #probeCount = 0;

  constructor(
    private readonly transport: Transport,
    private readonly endpointIndex: number,
    private readonly buildCall: (cursor: string) => HttpCall,
    /** Is aborted when the connection ends. */
    private readonly signal: AbortSignal,
  ) {}

  observeBatch(batch: LedgerBatch): void {
    const now = performance.now();
    if (batch.missingRegions.length !== this.#missingRegionCount) {
      this.#missingRegionCount = batch.missingRegions.length;
      this.#deliveredAt.clear();
    }
    for (const { id } of this.#missingRegionCount > 0 ? batch.entries : []) {
      this.#deliveredAt.set(id >> SHARD_ID_SHIFT, now);
    }
    if (this.#isProbing) {
      return;
    }
    if (this.#missingRegionCount === 0) {
      [this.#waitStartedAt, this.#missingTimeoutMs, this.#probeCount] = [now, MIN_MISSING_TIMEOUT_MS, 0];
    } else if (this.transport.endpointCount > 1 && now - this.#waitStartedAt >= this.#missingTimeoutMs) {
      void this.#runProbe(batch.cursor);
    }
  }

  async #runProbe(cursor: string): Promise<void> {
    const index = this.transport.endpoints.drawOtherIndex(
      this.endpointIndex,
      (0.5 + this.#probeCount++ * PROBE_STRIDE) % 1,
    );
    this.#isProbing = true;
    if (await this.#compareEndpoint(index, cursor).catch(() => false)) {
      this.betterIndex = index;
    }
    [this.#isProbing, this.#waitStartedAt] = [false, performance.now()];
    this.#missingTimeoutMs = Math.min(this.#missingTimeoutMs * (2 + Math.random() / 2), MAX_MISSING_TIMEOUT_MS);
  }

  /**
   * Returns whether the endpoint misses fewer regions, or as many and has entries of more shards. Each side of a cut has
   * shards that the other lacks. A connection without any entry is left as soon as the endpoint has one.
   */
  async #compareEndpoint(index: number, cursor: string): Promise<boolean> {
    const call = { ...this.buildCall(cursor), signal: this.signal };
    const { stream }: OpenResult = await this.transport.attempt(call, SILENCE_TIMEOUT_MS, openStream, index);
    if (!stream) {
      return false;
    }
    const [openedAt, firstEntryTimes] = [performance.now(), new Map<bigint, number>()];
    for await (const message of readMessages(stream, SILENCE_TIMEOUT_MS, this.signal)) {
      const [batch, now] = [parseResponse(LedgerBatchSchema, message), performance.now()];
      for (const { id } of batch.entries) {
        firstEntryTimes.set(id >> SHARD_ID_SHIFT, firstEntryTimes.get(id >> SHARD_ID_SHIFT) ?? now);
      }
      const shardCount = [...firstEntryTimes.values()].filter((time) => now - time >= MAX_ENTRY_LAG_MS).length;
      const servedCount = [...this.#deliveredAt.values()].filter(
        (time) => now - time < SERVED_SHARD_DURATION_MS,
      ).length;
      if (shardCount > 0 && servedCount === 0) {
        return true;
      }
      if (batch.isLast || now - openedAt >= COMPLETE_CONNECTION_AGE_MS) {
        const excessCount = batch.missingRegions.length - this.#missingRegionCount;
        return excessCount < 0 || (excessCount === 0 && shardCount > servedCount);
      }
    }
    return false;
  }
}
