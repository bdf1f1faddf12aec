import { SunreachError } from "./error.js";
import { Outcome } from "./generated/sunreach/v1/common_pb.js";
import { type LedgerBatch, LedgerBatchSchema } from "./generated/sunreach/v1/history_pb.js";
import { type OpenResult, openStream, readMessages } from "./message-stream.js";
import { parseResponse } from "./routes.js";
import { sleep } from "./timing.js";
import { type CallOptions, describeFailure, type HttpCall, type Transport } from "./transport.js";
import { checkOpeningTotals } from "./version1-export.js";

/** Allows for a stream's start and for two lost heartbeats. */
const SILENCE_TIMEOUT_MS = 3000;
const RECONNECT_DELAY_MS = 80;

/**
 * Yields the batches of one logical stream over its successive connections. It ends quietly when aborted.
 * exportCursor is the cursor of an export's request, and undefined for an event stream.
 */
export async function* followLedger(
  transport: Transport,
  options: CallOptions | undefined,
  isEndless: boolean,
  buildCall: (cursor?: string) => HttpCall,
  exportCursor?: string,
): AsyncGenerator<LedgerBatch> {
  const timeoutMs = options?.timeoutMs ?? transport.timeoutMs;
  let deadline = performance.now() + timeoutMs;
  let cursor = exportCursor;
  while (!options?.signal?.aborted) {
    const { endpointIndex } = transport;
    let result: OpenResult = await transport.attempt(
      { ...options, ...buildCall(cursor) },
      SILENCE_TIMEOUT_MS,
      openStream,
    );
    if (result.stream) {
      try {
        let mayEnd = false;
        let hasReceived = false;
        // If an error is permanent, the next connection reports it with its code.
        for await (const message of readMessages(result.stream, SILENCE_TIMEOUT_MS, options?.signal)) {
          const batch = parseResponse(LedgerBatchSchema, message);
          if (exportCursor !== undefined) {
            checkOpeningTotals(cursor ?? "", batch);
          }
          // Any node sends a first batch, even one that then fails at each attempt.
          const hasProgressed = hasReceived || batch.cursor !== cursor;
          cursor = batch.cursor;
          hasReceived = true;
          yield batch;
          if (batch.isLast) {
            return;
          }
          // A node of version 1 does not mark the last batch.
          mayEnd = batch.isLast === undefined && !isEndless;
          if (hasProgressed) {
            deadline = performance.now() + timeoutMs;
          }
        }
        if (mayEnd) {
          return;
        }
        throw new Error("the stream ended before its last batch");
      } catch (error) {
        result = describeFailure(error, true);
        transport.recordResult(endpointIndex, result);
      }
    }
    if (!options?.signal?.aborted && (result.outcome === Outcome.ERROR || performance.now() >= deadline)) {
      throw new SunreachError(result.outcome, result.detail);
    }
    await sleep(Math.max(result.detail?.retryAfterMs ?? 0, RECONNECT_DELAY_MS), options?.signal);
  }
}
