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
  /** Is set during a probe, and has the shards of which the connection has delivered entries since its start. */
  #deliveredShards: Set<bigint> | undefined;

  constructor(
    private readonly transport: Transport,
    private readonly endpointIndex: number,
    private readonly buildCall: (cursor: string) => HttpCall,
    /** Is aborted when the connection ends. */
    private readonly signal: AbortSignal,
  ) {}

  observeBatch(batch: LedgerBatch): void {
    const now = performance.now();
    this.#missingRegionCount = batch.missingRegions.length;
    if (this.#deliveredShards) {
      for (const { id } of batch.entries) {
        this.#deliveredShards.add(id >> SHARD_ID_SHIFT);
      }
    } else if (this.#missingRegionCount === 0) {
      [this.#waitStartedAt, this.#missingTimeoutMs] = [now, MIN_MISSING_TIMEOUT_MS];
    } else if (this.transport.endpointCount > 1 && now - this.#waitStartedAt >= this.#missingTimeoutMs) {
      void this.#runProbe(batch.cursor);
    }
  }

  async #runProbe(cursor: string): Promise<void> {
    const index = this.transport.endpoints.drawOtherIndex(this.endpointIndex);
    this.#deliveredShards = new Set();
    if (await this.#compareEndpoint(index, cursor, this.#deliveredShards).catch(() => false)) {
      this.betterIndex = index;
    }
    [this.#deliveredShards, this.#waitStartedAt] = [undefined, performance.now()];
    this.#missingTimeoutMs = Math.min(this.#missingTimeoutMs * (2 + Math.random() / 2), MAX_MISSING_TIMEOUT_MS);
  }

  /** Returns whether the endpoint misses fewer regions, or has entries of a shard of which the connection has none. */
  async #compareEndpoint(index: number, cursor: string, deliveredShards: Set<bigint>): Promise<boolean> {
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
      if ([...firstEntryTimes].some(([shard, time]) => now - time >= MAX_ENTRY_LAG_MS && !deliveredShards.has(shard))) {
        return true;
      }
      if (batch.isLast || now - openedAt >= COMPLETE_CONNECTION_AGE_MS) {
        return batch.missingRegions.length < this.#missingRegionCount;
      }
    }
    return false;
  }
}
