import { SunreachError } from "./error.js";
import { Outcome } from "./generated/sunreach/v1/common_pb.js";
import { type LedgerBatch, LedgerBatchSchema } from "./generated/sunreach/v1/history_pb.js";
import { LedgerProber, SILENCE_TIMEOUT_MS } from "./ledger-probe.js";
import { type OpenResult, openStream, readMessages, StreamError } from "./message-stream.js";
import { parseResponse } from "./routes.js";
import { sleep, watchAbort } from "./timing.js";
import { type CallOptions, classifyDetail, describeFailure, type HttpCall, type Transport } from "./transport.js";

/** Makes the default attempt timeout of a stream's request equal to SILENCE_TIMEOUT_MS. */
const START_WAIT_MS = 2000;
const RECONNECT_DELAY_MS = 80;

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
  while (!options?.signal?.aborted) {
    const endpointIndex = transport.endpoints.getIndex();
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
        const prober = new LedgerProber(transport, endpointIndex, buildCall, connection.signal);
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
          prober.observeBatch(batch);
          if (prober.betterIndex !== undefined && batch.missingRegions.length > 0) {
            transport.endpoints.selectEndpoint(prober.betterIndex);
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
        abortConnection();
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
