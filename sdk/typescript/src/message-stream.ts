import type { JsonObject } from "@bufbuild/protobuf";
import { type Error as ErrorDetail, Outcome } from "./generated/sunreach/v1/common_pb.js";
import { setSilenceInterval, watchAbort } from "./timing.js";
import { type AttemptResult, parseDetail, readResult } from "./transport.js";

/** The start of a streaming response. It has a stream if the outcome is OK. */
export type OpenResult = AttemptResult & { stream?: ReadableStream<BufferSource> };

/** The last line of a stream that has failed. It has a detail if a node has explained the failure. */
export class StreamError extends Error {
  constructor(
    message: string,
    readonly detail: ErrorDetail | undefined,
  ) {
    super(message);
  }
}

export async function openStream(response: Response): Promise<OpenResult> {
  return response.status === 200 && response.body
    ? { outcome: Outcome.OK, stream: response.body }
    : readResult(response);
}

/** Yields the messages of a streaming RPC, and throws if it fails, is aborted or is silent for silenceTimeoutMs. */
export async function* readMessages(
  stream: ReadableStream<BufferSource>,
  silenceTimeoutMs: number,
  signal?: AbortSignal,
): AsyncGenerator<JsonObject> {
  for await (const line of readLines(stream, silenceTimeoutMs, signal)) {
    signal?.throwIfAborted();
    const { result, error } = JSON.parse(line) as { result?: JsonObject; error?: { details?: JsonObject[] } };
    if (!result) {
      const detail = error?.details?.find((element) => String(element["@type"]).endsWith("/sunreach.v1.Error"));
      throw new StreamError(`the stream ended with ${line}`, detail && parseDetail(detail));
    }
    yield result;
  }
}

/** Yields the complete lines of stream, and throws if it is silent or ends within a line. */
async function* readLines(
  stream: ReadableStream<BufferSource>,
  silenceTimeoutMs: number,
  signal?: AbortSignal,
): AsyncGenerator<string> {
  const reader = stream.pipeThrough(new TextDecoderStream()).getReader();
  // Cancelling fails only for a stream that has already failed.
  const cancel = () => reader.cancel().catch(() => {});
  const stopWatching = watchAbort(signal, cancel);
  let partialLine = "";
  let isSilent = false;
  try {
    for (;;) {
      const timer = setSilenceInterval(() => {
        isSilent = true;
        cancel();
      }, silenceTimeoutMs);
      const { done, value } = await reader.read().finally(() => clearInterval(timer));
      if (done) {
        break;
      }
      const lines = value.split("\n");
      lines[0] = partialLine + lines[0];
      partialLine = lines.pop() ?? "";
      yield* lines;
    }
  } finally {
    stopWatching();
    await cancel();
  }
  signal?.throwIfAborted();
  if (isSilent || partialLine) {
    throw new Error(isSilent ? `no message for ${silenceTimeoutMs} ms` : "the stream ended within a message");
  }
}
