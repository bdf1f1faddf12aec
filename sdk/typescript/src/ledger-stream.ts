import { SunreachError } from "./error.js";
import { Outcome } from "./generated/sunreach/v1/common_pb.js";
import { type LedgerBatch, LedgerBatchSchema } from "./generated/sunreach/v1/history_pb.js";
import { type OpenResult, openStream, readMessages } from "./message-stream.js";
import { parseResponse } from "./routes.js";
import { sleep } from "./timing.js";
import { type CallOptions, describeFailure, type HttpCall, type Transport } from "./transport.js";

/** Allows for a stream's start and for two lost heartbeats. */
const SILENCE_TIMEOUT_MS = 3000;
const RECONNECT_DELAY_MS = 80;

/** Yields the batches of one logical stream over its successive connections. It ends quietly when aborted. */
export async function* followLedger(
  transport: Transport,
  options: CallOptions | undefined,
  isEndless: boolean,
  buildCall: (cursor?: string) => HttpCall,
): AsyncGenerator<LedgerBatch> {
  const timeoutMs = options?.timeoutMs ?? transport.timeoutMs;
  let deadline = performance.now() + timeoutMs;
  let cursor: string | undefined;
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
        // If an error is permanent, the next connection reports it with its code.
        for await (const message of readMessages(result.stream, SILENCE_TIMEOUT_MS, options?.signal)) {
          const batch = parseResponse(LedgerBatchSchema, message);
          cursor = batch.cursor;
          yield batch;
          if (batch.isLast) {
            return;
          }
          // A node of version 1 does not mark the last batch.
          mayEnd = batch.isLast === undefined && !isEndless;
          deadline = performance.now() + timeoutMs;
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
