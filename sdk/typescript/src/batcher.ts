import type { JsonObject } from "@bufbuild/protobuf";
import { Outcome } from "./generated/sunreach/v1/common_pb.js";
import { type OpenResult, openStream, readMessages } from "./message-stream.js";
import { RoundSchedule } from "./rounds.js";
import { clampDelay, setSilenceInterval, watchAbort } from "./timing.js";
import {
  type AttemptResult,
  classifyBody,
  classifyDetail,
  describeFailure,
  type HttpCall,
  parseDetail,
  type ResponseBody,
  readResult,
  readWriteResult,
  type Transport,
} from "./transport.js";

const MAX_BATCH_COUNT = 256;
/** A character has at most three bytes, and a node accepts 4 MiB. */
const MAX_BATCH_TEXT_LENGTH = 256 << 10;
/** A read with a longer path is sent in a batch even if it is alone, because servers and proxies limit URLs. */
const MAX_PATH_LENGTH = 8000;
const SEND_WINDOW_MS = 1;
/** A node sends a message every 100 ms. The margin is for a busy event loop, whose timers run before its I/O. */
const SILENCE_TIMEOUT_MS = 1000;

interface Attempt {
  call: HttpCall;
  /** The JSON of call.element, once the attempt is in a batch. */
  text?: string;
  /** On the clock of performance.now. */
  deadline: number;
  /** Returns the call's deadline, which slow responses to other calls may have extended. */
  extendDeadline: () => number;
  /** Only the first call has an effect. */
  finish: (result: AttemptResult | Promise<AttemptResult>) => void;
  /** Is called after each attempt timeout of its batch, while the batch has no response headers. */
  onSilence: () => void;
}

function hasEnded({ call, deadline }: Attempt, now: number): boolean {
  return call.signal?.aborted || deadline <= now;
}

/** Removes the first of attempts, and as many more as fit in a batch. */
function takeBatch(attempts: Attempt[]): Attempt[] {
  let textLength = 0;
  const excessIndex = attempts.findIndex((attempt, index) => {
    attempt.text ??= JSON.stringify(attempt.call.element);
    textLength += attempt.text.length;
    return index === MAX_BATCH_COUNT || (index > 0 && textLength > MAX_BATCH_TEXT_LENGTH);
  });
  return attempts.splice(0, excessIndex < 0 ? attempts.length : excessIndex);
}

/** Sends concurrent attempts of one kind in one HTTP request, which costs both sides far less than one each. */
export class Batcher {
  readonly #queue: Attempt[] = [];
  readonly #rounds = new RoundSchedule();
  #outstandingCount = 0;
  /** False once the node has denied a batch, as it does for a player token. */
  #isPermitted = true;

  constructor(
    readonly transport: Transport,
    readonly kind: "write" | "read",
    readonly isBulk: boolean,
    /** The index of the endpoint that gets the attempts instead of the selected one. */
    readonly detourIndex?: number,
  ) {}

  /** Sends call once. A call with none other outstanding leaves without waiting for the send window. */
  async attempt(
    call: HttpCall,
    deadline: number,
    extendDeadline: () => number,
    onSilence: () => void,
  ): Promise<AttemptResult> {
    if (call.element === undefined || !this.#isPermitted) {
      return this.#sendAlone(call, deadline);
    }
    const result = new Promise<AttemptResult>((finish) =>
      this.#queue.push({ call, deadline, extendDeadline, finish, onSilence }),
    );
    if (++this.#outstandingCount === 1) {
      queueMicrotask(() => this.#flush());
    } else if (this.#queue.length === 1) {
      setTimeout(() => this.#flush(), this.#rounds.getSendDelayMs(performance.now()) ?? SEND_WINDOW_MS);
    }
    return result.finally(() => this.#outstandingCount--);
  }

  #flush(): void {
    const [queued, now] = [this.#queue.splice(0), performance.now()];
    const live = queued.filter((attempt) => !hasEnded(attempt, now));
    // The transport fails these without sending them.
    this.#sendSingly(queued.filter((attempt) => hasEnded(attempt, now)));
    const needsBatch = (attempts: Attempt[]) =>
      attempts.length > 1 || attempts.some(({ call }) => call.path.length > MAX_PATH_LENGTH);
    while (needsBatch(live)) {
      const batch = takeBatch(live);
      if (needsBatch(batch)) {
        void this.#sendBatch(batch);
      } else {
        this.#sendSingly(batch);
      }
    }
    this.#sendSingly(live);
  }

  #sendAlone(call: HttpCall, deadline: number): Promise<AttemptResult> {
    const consume = call.key ? readWriteResult : readResult;
    return this.transport.attempt(
      { ...call, isBulk: this.isBulk },
      deadline - performance.now(),
      consume,
      this.detourIndex,
    );
  }

  #sendSingly(attempts: Attempt[]): void {
    for (const { call, deadline, finish } of attempts) {
      finish(this.#sendAlone(call, deadline));
    }
  }

  async #sendBatch(attempts: Attempt[]): Promise<void> {
    const { transport, kind } = this;
    const endpointIndex = this.detourIndex ?? transport.endpoints.getIndex();
    const finishers = attempts.map((attempt) => this.#watchAttempt(attempt, endpointIndex));
    const path = "/v1/batch";
    const reportSilence = () => {
      for (const attempt of attempts) {
        attempt.onSilence();
      }
    };
    let silenceTimer: ReturnType<typeof setInterval> | undefined;
    const buildBody = () => {
      // The wait for a token is no silence of the node.
      if (transport.endpointCount > 1) {
        silenceTimer = setSilenceInterval(reportSilence, transport.getAttemptTimeoutMs({ path }));
      }
      const live = [...attempts.entries()].filter(([, attempt]) => !hasEnded(attempt, performance.now()));
      return `{"${kind}_ids":[${live.map(([id]) => id)}],"${kind}s":[${live.map(([, { text }]) => text)}]}`;
    };
    const timeoutMs = Math.max(...attempts.map((attempt) => attempt.deadline)) - performance.now();
    let result: OpenResult = await transport.attempt(
      { path, buildBody, isBulk: this.isBulk },
      timeoutMs,
      openStream,
      endpointIndex,
    );
    clearInterval(silenceTimer);
    if (result.outcome === Outcome.ERROR && result.detail?.code !== "unauthenticated") {
      // Nothing was executed. Alone, only the request at fault fails.
      this.#isPermitted &&= result.detail?.code !== "permission_denied";
      this.#sendSingly(attempts.filter((_, index) => finishers[index]?.()));
      return;
    }
    if (result.stream) {
      try {
        for await (const message of readMessages(result.stream, SILENCE_TIMEOUT_MS)) {
          this.#rounds.observeMessage(message, performance.now());
          const responses = (message[`${kind}s`] ?? []) as ResponseBody[];
          for (const [index, response] of responses.entries()) {
            const id = Number((message[`${kind}_ids`] as string[])[index]);
            finishers[id]?.(kind === "write" ? classifyBody(response) : classifyRead(response));
          }
        }
        result = describeFailure("the batch ended without a response", true);
      } catch (error) {
        result = describeFailure(error, true);
      }
    }
    for (const finish of finishers) {
      finish(result);
    }
  }

  /**
   * Enforces the timeout and the signal of an attempt in a batch. The returned function stops that, finishes the attempt
   * if it is given a result, and returns whether the attempt was still outstanding.
   */
  #watchAttempt(
    { call, deadline, extendDeadline, finish }: Attempt,
    endpointIndex: number,
  ): (result?: AttemptResult) => boolean {
    let isOutstanding = true;
    const stop = (result?: AttemptResult) => {
      if (!isOutstanding) {
        return false;
      }
      isOutstanding = false;
      clearTimeout(timer);
      stopWatching();
      if (result) {
        if (!call.signal?.aborted) {
          this.transport.recordResult(endpointIndex, result, call);
        }
        finish(result);
      }
      return true;
    };
    const expire = () => {
      const extended = extendDeadline();
      if (extended > Math.max(deadline, performance.now())) {
        timer = setTimeout(expire, clampDelay(extended - performance.now()));
      } else {
        stop(describeFailure("no response before the timeout", true));
      }
    };
    let timer = setTimeout(expire, clampDelay(deadline - performance.now()));
    let stopWatching = () => {};
    stopWatching = watchAbort(call.signal, () => stop(describeFailure(call.signal?.reason, true)));
    return stop;
  }
}

/** Classifies a ReadResponse, and gives it the body that the read's own route has. */
function classifyRead({ error, consistency_token, ...result }: ResponseBody): AttemptResult {
  if (!error) {
    const body = Object.values(result)[0] as JsonObject;
    return { outcome: Outcome.OK, body: consistency_token ? { ...body, consistency_token } : body };
  }
  return classifyDetail(parseDetail(error));
}
