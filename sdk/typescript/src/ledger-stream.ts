import type { JsonValue } from "@bufbuild/protobuf";
import { SunreachError } from "./error.js";
import { Outcome } from "./generated/sunreach/v1/common_pb.js";
import { type LedgerBatch, LedgerBatchSchema } from "./generated/sunreach/v1/history_pb.js";
import { parseResponse } from "./routes.js";
import {
  type AttemptResult,
  type CallOptions,
  describeFailure,
  type HttpCall,
  readResult,
  sleep,
  type Transport,
} from "./transport.js";

/** Allows for a stream's start and for two lost heartbeats. */
const SILENCE_TIMEOUT_MS = 3000;
const RECONNECT_DELAY_MS = 80;

type OpenResult = AttemptResult & { stream?: ReadableStream<BufferSource> };

/** Yields the batches of one logical stream over its successive connections. It ends quietly when aborted. */
export async function* followLedger(
  transport: Transport,
  options: CallOptions | undefined,
  buildCall: (cursor?: string) => HttpCall,
): AsyncGenerator<LedgerBatch> {
  const timeoutMs = options?.timeoutMs ?? transport.timeoutMs;
  let deadline = performance.now() + timeoutMs;
  let cursor: string | undefined;
  while (!options?.signal?.aborted) {
    let result: OpenResult = await transport.attempt(
      { ...options, ...buildCall(cursor) },
      SILENCE_TIMEOUT_MS,
      openStream,
    );
    if (result.stream) {
      try {
        for await (const line of readLines(result.stream)) {
          const message = JSON.parse(line) as { result?: JsonValue };
          if (!message.result) {
            // If the error is permanent, the next connection reports it with its code.
            throw new Error(`the stream ended with ${line}`);
          }
          const batch = parseResponse(LedgerBatchSchema, message.result);
          cursor = batch.cursor;
          yield batch;
          deadline = performance.now() + timeoutMs;
        }
        return;
      } catch (error) {
        result = describeFailure(error, true);
        transport.leaveEndpoint();
      }
    }
    if (!options?.signal?.aborted && (result.outcome === Outcome.ERROR || performance.now() >= deadline)) {
      throw new SunreachError(result.outcome, result.detail);
    }
    await sleep(Math.max(result.detail?.retryAfterMs ?? 0, RECONNECT_DELAY_MS), options?.signal);
  }
}

async function openStream(response: Response): Promise<OpenResult> {
  return response.status === 200 && response.body
    ? { outcome: Outcome.OK, stream: response.body }
    : readResult(response);
}

/** Yields the complete lines of stream, and throws if it is silent or ends within a line. */
async function* readLines(stream: ReadableStream<BufferSource>): AsyncGenerator<string> {
  const reader = stream.pipeThrough(new TextDecoderStream()).getReader();
  // Cancelling fails only for a stream that has already failed.
  const cancel = () => reader.cancel().catch(() => {});
  let partialLine = "";
  let isSilent = false;
  try {
    for (;;) {
      const timer = setTimeout(() => {
        isSilent = true;
        cancel();
      }, SILENCE_TIMEOUT_MS);
      const { done, value } = await reader.read().finally(() => clearTimeout(timer));
      if (done) {
        break;
      }
      const lines = value.split("\n");
      lines[0] = partialLine + lines[0];
      partialLine = lines.pop() ?? "";
      yield* lines;
    }
  } finally {
    await cancel();
  }
  if (isSilent || partialLine) {
    throw new Error(isSilent ? `no message for ${SILENCE_TIMEOUT_MS} ms` : "the stream ended within a message");
  }
}
