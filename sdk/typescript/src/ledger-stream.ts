import { SunreachError } from "./error.js";
import { Outcome } from "./generated/sunreach/v1/common_pb.js";
import { type LedgerBatch, LedgerBatchSchema } from "./generated/sunreach/v1/history_pb.js";
import { type OpenResult, openStream, readMessages, StreamError } from "./message-stream.js";
import { parseResponse } from "./routes.js";
import { sleep, watchAbort } from "./timing.js";
import { type CallOptions, classifyDetail, describeFailure, type HttpCall, type Transport } from "./transport.js";

/** Allows for a stream's start and for two lost heartbeats. */
const SILENCE_TIMEOUT_MS = 3000;
/** Makes the default attempt timeout of a stream's request equal to SILENCE_TIMEOUT_MS. */
const START_WAIT_MS = 2000;
const RECONNECT_DELAY_MS = 80;
/**
 * A node that is cut off from the others still sends heartbeats. So a stream whose batches have had missing regions for
 * this long tries another node. The timeout doubles while the others miss regions too, as during a cut between regions.
 */
const MIN_MISSING_TIMEOUT_MS = 2000;
const MAX_MISSING_TIMEOUT_MS = 16_000;
/** Exceeds the time that a node takes to report a silent shard. */
const COMPLETE_CONNECTION_AGE_MS = 5000;

/**
 * Yields the batches of one logical stream over its successive connections. An endless one ends quietly when
 * aborted, and any other throws, because it is incomplete.
 */
export async function* followLedger(
  transport: Transport,
  options: CallOptions | undefined,
  isEndless: boolean,
  buildCall: (cursor?: string) => HttpCall,
): AsyncGenerator<LedgerBatch> {
  const timeoutMs = options?.timeoutMs ?? transport.timeoutMs;
  let deadline = performance.now() + timeoutMs;
  let cursor: string | undefined;
  let mayRefreshToken = transport.refreshesToken;
  let missingTimeoutMs = MIN_MISSING_TIMEOUT_MS;
  while (!options?.signal?.aborted) {
    const { endpointIndex } = transport;
    let result: OpenResult = await transport.attempt(
      { ...options, ...buildCall(cursor), waitMs: START_WAIT_MS },
      SILENCE_TIMEOUT_MS,
      openStream,
    );
    const needsToken = result.detail?.code === "unauthenticated" && mayRefreshToken;
    mayRefreshToken &&= !needsToken;
    if (result.stream) {
      mayRefreshToken = transport.refreshesToken;
      let hasProgressed = false;
      const connection = new AbortController();
      const abortConnection = () => connection.abort();
      const stopWatchingAbort = watchAbort(options?.signal, abortConnection);
      const stopWatchingStall = transport.stalls.subscribe(endpointIndex, abortConnection);
      try {
        let hasReceived = false;
        const openedAt = performance.now();
        let completeAt = openedAt;
        for await (const message of readMessages(result.stream, SILENCE_TIMEOUT_MS, connection.signal)) {
          const batch = parseResponse(LedgerBatchSchema, message);
          // Any node sends a first batch, even one that then fails at each attempt.
          hasProgressed = hasReceived || batch.cursor !== cursor;
          cursor = batch.cursor;
          hasReceived = true;
          yield batch;
          if (batch.isLast) {
            return;
          }
          const now = performance.now();
          if (batch.missingRegions.length === 0) {
            completeAt = now;
            missingTimeoutMs = now - openedAt >= COMPLETE_CONNECTION_AGE_MS ? MIN_MISSING_TIMEOUT_MS : missingTimeoutMs;
          } else if (transport.endpointCount > 1 && hasProgressed && now - completeAt >= missingTimeoutMs) {
            missingTimeoutMs = Math.min(missingTimeoutMs * (2 + Math.random() / 2), MAX_MISSING_TIMEOUT_MS);
            throw new Error(`the node has no answer from the regions ${batch.missingRegions.join(", ")}`);
          }
        }
        throw new Error("the stream ended before its last batch");
      } catch (error) {
        if (options?.signal?.aborted) {
          break;
        }
        // The time to detect a silence does not count against timeoutMs.
        if (hasProgressed) {
          deadline = performance.now() + timeoutMs;
        }
        // A node ends a stream whose token has expired; the next one may have a fresh token.
        const detail = error instanceof StreamError ? error.detail : undefined;
        result = detail && detail.code !== "unauthenticated" ? classifyDetail(detail) : describeFailure(error, true);
        transport.recordResult(endpointIndex, result);
      } finally {
        stopWatchingAbort();
        stopWatchingStall();
      }
    }
    const isFinal = result.outcome === Outcome.ERROR && !needsToken;
    if (!options?.signal?.aborted && (isFinal || performance.now() >= deadline)) {
      throw new SunreachError(result.outcome, result.detail);
    }
    await sleep(Math.max(result.detail?.retryAfterMs ?? 0, RECONNECT_DELAY_MS), options?.signal);
  }
  if (!isEndless) {
    const { outcome, detail } = describeFailure(`the export is incomplete: ${options?.signal?.reason}`, true);
    throw new SunreachError(outcome, detail);
  }
}
