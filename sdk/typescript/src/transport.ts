import { create, fromJson, type JsonObject, type JsonValue } from "@bufbuild/protobuf";
import { SunreachError } from "./error.js";
import { type Error as ErrorDetail, ErrorSchema, Outcome } from "./generated/sunreach/v1/common_pb.js";

export interface ClientOptions {
  /** The base URLs of nodes of one region, such as "https://europe-1-a.example.com:7401". */
  endpoints: string[];
  /** The bearer token, or a function that is called for each attempt and returns an unexpired one. */
  token: string | (() => string | Promise<string>);
  /** Bounds a call over all of its attempts. The default is 10,000. */
  timeoutMs?: number;
  /** Bounds one attempt. The default is 1,000 plus the time that the server may wait for a result. */
  attemptTimeoutMs?: number;
  /** Replaces the global fetch. */
  fetch?: typeof fetch;
}

export interface CallOptions {
  /** Overrides ClientOptions.timeoutMs. */
  timeoutMs?: number;
  /** Aborting a write that has been sent leaves its outcome unknown. */
  signal?: AbortSignal;
}

/** One logical request. */
export interface HttpCall extends CallOptions {
  path: string;
  /** The body of a POST. */
  body?: JsonValue;
  /** The idempotency key, for a write. */
  key?: string;
  /** How long the server may wait before it answers. */
  waitMs?: number;
}

type ResponseBody = JsonObject & { outcome?: string; consistency_token?: string };

/** The result of one attempt. It has a body if a node answered. */
export interface AttemptResult {
  outcome: Outcome;
  detail?: ErrorDetail | undefined;
  body?: ResponseBody;
}

const MIN_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 80;
const ATTEMPT_TIMEOUT_MARGIN_MS = 1000;
const LOOPBACK_HOST = /^(localhost|127(\.\d+){3}|\[::1\])$/;

/** Sends requests to one of several nodes, and retries them by the rules of the five outcomes. */
export class Transport {
  readonly #options: ClientOptions;
  #endpointIndex: number;

  constructor(options: ClientOptions) {
    if (options.endpoints.length === 0) {
      throw new TypeError("endpoints is empty");
    }
    for (const endpoint of options.endpoints) {
      const url = new URL(endpoint);
      if (url.protocol !== "https:" && !(url.protocol === "http:" && LOOPBACK_HOST.test(url.hostname))) {
        throw new TypeError(`endpoint ${JSON.stringify(endpoint)} must use https, or http on a loopback address`);
      }
    }
    this.#options = { ...options, endpoints: options.endpoints.map((endpoint) => endpoint.replace(/\/+$/, "")) };
    this.#endpointIndex = Math.floor(Math.random() * options.endpoints.length);
  }

  get timeoutMs(): number {
    return this.#options.timeoutMs ?? 10_000;
  }

  /**
   * Returns the body of the successful attempt, or throws a SunreachError. It passes the consistency token of each
   * response, a rejection's too, to observeToken.
   */
  async execute(call: HttpCall, observeToken: (token: string) => void): Promise<JsonValue> {
    const deadline = performance.now() + (call.timeoutMs ?? this.timeoutMs);
    const attemptTimeoutMs = this.#options.attemptTimeoutMs ?? (call.waitMs ?? 0) + ATTEMPT_TIMEOUT_MARGIN_MS;
    // Once an attempt may have taken effect, only a final result replaces this.
    let uncertainOutcome: Outcome | undefined;
    for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      const timeoutMs = Math.min(attemptTimeoutMs, deadline - performance.now());
      const { outcome, detail, body } = await this.attempt(call, timeoutMs, readResult);
      if (body?.consistency_token) {
        observeToken(body.consistency_token);
      }
      if (outcome === Outcome.OK) {
        return body ?? null;
      }
      if (outcome === Outcome.REJECTED) {
        throw new SunreachError(outcome, detail, call.key);
      }
      if (call.key && (outcome === Outcome.PENDING || (outcome === Outcome.UNKNOWN && !uncertainOutcome))) {
        uncertainOutcome = outcome;
      }
      const isRetryable = outcome !== Outcome.ERROR && (outcome !== Outcome.PENDING || call.waitMs !== 0);
      // Jitter spreads the retries of requests that were refused together.
      const delayMs = Math.max(detail?.retryAfterMs ?? 0, backoffMs) * (1 + Math.random() / 4);
      if (!isRetryable || performance.now() + delayMs >= deadline || !(await sleep(delayMs, call.signal))) {
        throw new SunreachError(uncertainOutcome ?? outcome, detail, call.key);
      }
    }
  }

  /**
   * Sends call once and passes the response to consume, within timeoutMs. It moves to the next endpoint if this one
   * cannot answer.
   */
  async attempt<Result extends AttemptResult>(
    call: HttpCall,
    timeoutMs: number,
    consume: (response: Response) => Promise<Result>,
  ): Promise<Result | AttemptResult> {
    const { endpoints, token, fetch: send = fetch } = this.#options;
    const [index, timeout] = [this.#endpointIndex, new AbortController()];
    const timer = setTimeout(() => timeout.abort(new Error("no response before the timeout")), timeoutMs);
    const signal = call.signal ? AbortSignal.any([call.signal, timeout.signal]) : timeout.signal;
    let result: Result | AttemptResult;
    let isSent = false;
    try {
      const authorization = `Bearer ${typeof token === "string" ? token : await token()}`;
      signal.throwIfAborted();
      isSent = true;
      const request: RequestInit =
        call.body === undefined
          ? { headers: { authorization } }
          : {
              method: "POST",
              headers: { authorization, "content-type": "application/json" },
              body: JSON.stringify(call.body),
            };
      result = await consume(await send(endpoints[index] + call.path, { ...request, signal, cache: "no-store" }));
    } catch (error) {
      result = describeFailure(error, isSent);
    } finally {
      clearTimeout(timer);
    }
    if (result.outcome === Outcome.UNKNOWN || result.detail?.code === "unavailable") {
      this.leaveEndpoint(index);
    }
    return result;
  }

  /** Moves on from the endpoint with the given index, once however many calls have failed on it. */
  leaveEndpoint(index = this.#endpointIndex): void {
    if (index === this.#endpointIndex) {
      this.#endpointIndex = (index + 1) % this.#options.endpoints.length;
    }
  }
}

/** Classifies a response. One that did not come from a node, such as a proxy's error page, is unknown. */
export async function readResult(response: Response): Promise<AttemptResult> {
  const body = (await response.json()) as ResponseBody;
  if (response.status === 200) {
    return { outcome: Outcome.OK, body };
  }
  const outcome = Outcome[String(body.outcome).replace("OUTCOME_", "") as keyof typeof Outcome];
  if (!outcome) {
    throw new Error(`HTTP status ${response.status} without an outcome`);
  }
  return { outcome, body, detail: body.error ? parseDetail(body.error) : undefined };
}

export function parseDetail(json: JsonValue): ErrorDetail {
  return fromJson(ErrorSchema, json, { ignoreUnknownFields: true });
}

/** Only a request that certainly never left is refused. */
export function describeFailure(error: unknown, isSent: boolean): AttemptResult {
  const cause = (error as { cause?: { code?: string } } | undefined)?.cause;
  const message = cause ? `${error}: ${cause}` : String(error);
  if (!isSent || cause?.code === "ECONNREFUSED") {
    return { outcome: Outcome.REFUSED, detail: create(ErrorSchema, { code: "unavailable", message }) };
  }
  return { outcome: Outcome.UNKNOWN, detail: create(ErrorSchema, { code: "unknown", message }) };
}

/** Waits for durationMs, and returns false as soon as signal is aborted. */
export function sleep(durationMs: number, signal?: AbortSignal): Promise<boolean> {
  return new Promise((resolve) => {
    const finish = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finish);
      resolve(!signal?.aborted);
    };
    const timer = setTimeout(finish, signal?.aborted ? 0 : durationMs);
    signal?.addEventListener("abort", finish);
  });
}
