import { create, fromJson, type JsonObject, type JsonValue } from "@bufbuild/protobuf";
import { EndpointSelector } from "./endpoint-selector.js";
import { type Error as ErrorDetail, ErrorSchema, Outcome } from "./generated/sunreach/v1/common_pb.js";
import { StallWatcher } from "./stall-watcher.js";
import { clampDelay, watchAbort } from "./timing.js";

export interface ClientOptions {
  /** The base URLs of nodes of one region, such as "https://europe-1-a.example.com:7402". */
  endpoints: string[];
  /** The bearer token, or a function that is called for each attempt and returns an unexpired one. */
  token: string | (() => string | Promise<string>);
  /**
   * Bounds a call over all of its attempts, and may be Infinity. The default is 10,000, which for a job's call that
   * waits for capacity counts from the last result of such a call, so that a job of any size can finish. For a
   * read that has had no response, not even a refusal, it counts from the last result of a read that has taken 2 s.
   */
  timeoutMs?: number;
  /**
   * The time after which an unanswered request is also sent to another node, if the retry budget allows. The default is
   * 1,000 plus the time that the server may wait for a result.
   */
  attemptTimeoutMs?: number;
  /**
   * Whether something below the client may send a write again after losing its response, as browsers do on a reused
   * connection. A refusal then does not prove that the write had no effect. The default is false only in Node.js.
   */
  resendsRequests?: boolean;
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
  /** Replaces body with JSON text that is built just before it is sent, after the wait for a token. */
  buildBody?: () => string;
  /** The request as an element of a batch, if it can be one. */
  element?: JsonValue;
  /** Makes the request, or all of a batch, bulk work. */
  isBulk?: boolean;
  /** The idempotency key, for a write. */
  key?: string;
  /** How long the server may wait before it answers. */
  waitMs?: number;
  /** Builds a watch's request with a shorter wait. */
  buildWatchRetry?: (waitMs: number) => Pick<HttpCall, "path" | "element">;
}

export type ResponseBody = JsonObject & { outcome?: string; consistency_token?: string };

/** The result of one attempt. It has a body if a node answered. */
export interface AttemptResult {
  outcome: Outcome;
  detail?: ErrorDetail | undefined;
  body?: ResponseBody;
  /** Is true if the attempt's timeout or signal has ended it before it was sent. */
  hasEndedUnsent?: boolean;
}

const ATTEMPT_TIMEOUT_MARGIN_MS = 1000;
/** Exceeds the resolution of the Date header and the delay of a response, and is less than a key may be ahead. */
const MAX_CLOCK_ERROR_MS = 60_000;
/** Exceeds the default wait of WatchNode. */
const NODE_WATCH_TIMEOUT_MS = 2000;
/** Tells the refusal of a node without a route to one shard from that of a node with a fault of its own. */
const MIN_NO_ROUTE_RETRY_DELAY_MS = 1000;
const UNUSED_NODE_ID = "4294967295";
const LOOPBACK_HOST = /^(localhost|127(\.\d+){3}|\[::1\])$/;

/** Sends single attempts to one of several nodes. */
export class Transport {
  readonly endpoints: EndpointSelector;
  readonly stalls = new StallWatcher(
    (index, nodeId) => this.#watchNode(index, nodeId),
    (index) => this.endpoints.avoidEndpoint(index),
  );
  /** What the nodes' clocks are ahead of this device's, to within MAX_CLOCK_ERROR_MS. */
  clockOffsetMs = 0;
  readonly #options: ClientOptions;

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
    this.endpoints = new EndpointSelector(
      options.endpoints.length,
      (index) => this.#probeEndpoint(index),
      (index) => this.stalls.notifySubscribers(index),
    );
  }

  get timeoutMs(): number {
    return this.#options.timeoutMs ?? 10_000;
  }

  get hasDefaultTimeout(): boolean {
    return this.#options.timeoutMs === undefined;
  }

  get resendsRequests(): boolean {
    // Node.js has no navigator before version 21.
    const { navigator } = globalThis as { navigator?: { userAgent?: string } };
    return this.#options.resendsRequests ?? (navigator !== undefined && !navigator.userAgent?.startsWith("Node.js/"));
  }

  get endpointCount(): number {
    return this.#options.endpoints.length;
  }

  /** Whether the next attempt may have another token. */
  get refreshesToken(): boolean {
    return typeof this.#options.token !== "string";
  }

  /** Returns the timeout of one attempt at call, times factor. A watch's wait stays, so as to fit the call's timeout. */
  getAttemptTimeoutMs(call: HttpCall, factor = 1): number {
    const { attemptTimeoutMs } = this.#options;
    const waitMs = (call.waitMs ?? 0) * (call.buildWatchRetry ? 1 : factor);
    return attemptTimeoutMs === undefined ? waitMs + ATTEMPT_TIMEOUT_MARGIN_MS * factor : attemptTimeoutMs * factor;
  }

  /**
   * Sends call once and passes the response to consume, within timeoutMs. It moves to the next endpoint if this one
   * cannot answer.
   */
  async attempt<Result extends AttemptResult>(
    call: HttpCall,
    timeoutMs: number,
    consume: (response: Response) => Promise<Result>,
    index = this.endpoints.getIndex(),
  ): Promise<Result | AttemptResult> {
    const { endpoints, fetch: send = fetch } = this.#options;
    const timeout = new AbortController();
    const { signal } = timeout;
    const expire = () => timeout.abort(new Error("no response before the timeout"));
    const timer = timeoutMs > 0 ? setTimeout(expire, clampDelay(timeoutMs)) : void expire();
    const stopWatching = watchAbort(call.signal, () => timeout.abort(call.signal?.reason));
    let result: Result | AttemptResult;
    let isSent = false;
    try {
      const pendingToken = this.#getToken(signal);
      const authorization = `Bearer ${typeof pendingToken === "string" ? pendingToken : await pendingToken}`;
      signal.throwIfAborted();
      isSent = true;
      const body = call.buildBody?.() ?? (call.body === undefined ? undefined : JSON.stringify(call.body));
      const request: RequestInit =
        body === undefined
          ? { headers: { authorization } }
          : {
              method: "POST",
              headers: {
                authorization,
                "content-type": "application/json",
                ...(call.isBulk && { "sunreach-bulk": "true" }),
              },
              body,
            };
      this.endpoints.recordRequest(index, this.getAttemptTimeoutMs(call));
      // Nodes forbid caching. The option cache: "no-store" would also bypass a browser's preflight cache.
      const response = await send(endpoints[index] + call.path, { ...request, signal });
      this.#observeHeaders(index, response.headers);
      result = await consume(response);
    } catch (error) {
      result = { ...describeFailure(error, isSent), hasEndedUnsent: !isSent && signal.aborted };
    } finally {
      clearTimeout(timer);
      stopWatching();
    }
    if (!call.signal?.aborted) {
      this.recordResult(index, result, call);
    }
    return result;
  }

  /** The promise has no token if signal is aborted first. */
  #getToken(signal: AbortSignal): string | Promise<unknown> {
    const { token } = this.#options;
    return typeof token === "string"
      ? token
      : Promise.race([token(), new Promise<void>((end) => watchAbort(signal, end))]);
  }

  #observeHeaders(index: number, headers: Headers): void {
    this.endpoints.recordResponse(index);
    const nodeId = headers.get("Sunreach-Node");
    if (nodeId && this.endpointCount > 1) {
      this.stalls.recordNodeId(index, nodeId);
    }
    if (headers.has("Sunreach-Impaired")) {
      this.endpoints.avoidEndpoint(index);
    }
    const offsetMs = Date.parse(headers.get("Date") ?? "") - Date.now();
    if (Math.abs(offsetMs - this.clockOffsetMs) > MAX_CLOCK_ERROR_MS) {
      this.clockOffsetMs = offsetMs;
    }
  }

  async #sendNodeWatch(index: number, nodeId: string, query = ""): Promise<Response> {
    const { endpoints, fetch: send = fetch } = this.#options;
    const signal = AbortSignal.timeout(NODE_WATCH_TIMEOUT_MS);
    const headers = { authorization: `Bearer ${await this.#getToken(signal)}` };
    return send(`${endpoints[index]}/v1/nodes/${encodeURIComponent(nodeId)}/watch${query}`, { headers, signal });
  }

  /** Any response will do, so a player token may be denied. */
  async #probeEndpoint(index: number): Promise<void> {
    const response = await this.#sendNodeWatch(index, UNUSED_NODE_ID, "?wait_ms=1");
    this.endpoints.recordResponse(index);
    // The connection is reused once the body has been read.
    response.arrayBuffer().catch(() => {});
  }

  /** Returns whether the node of the endpoint with the given index is stalled, according to another. It throws without an answer. */
  async #watchNode(index: number, nodeId: string): Promise<boolean> {
    const otherIndex = this.endpoints.drawOtherIndex(index);
    const { outcome, detail, body } = await readResult(await this.#sendNodeWatch(otherIndex, nodeId));
    if (outcome !== Outcome.OK) {
      throw new Error(`${this.#options.endpoints[otherIndex]} has answered code=${detail?.code}`);
    }
    return body?.stalled === true;
  }

  /** Leaves the endpoint with the given index if the result says that it could not answer, unless call takes a detour. */
  recordResult(index: number, result: AttemptResult, call?: HttpCall): void {
    if (isUnserved(result) && !(call && needsDetour(call, result))) {
      this.endpoints.leaveEndpoint(index);
    }
  }
}

export function isUnserved({ outcome, detail }: AttemptResult): boolean {
  return outcome === Outcome.UNKNOWN || detail?.code === "unavailable";
}

export function isNoRouteRefusal({ detail }: AttemptResult): boolean {
  return detail?.code === "unavailable" && detail.retryAfterMs >= MIN_NO_ROUTE_RETRY_DELAY_MS;
}

/** Returns whether the node has refused a write or a read because it cannot reach the call's shard. */
export function needsDetour(call: HttpCall, result: AttemptResult): boolean {
  return call.element !== undefined && isNoRouteRefusal(result);
}

/** Classifies a response. One that did not come from a node, such as a proxy's error page, is unknown. */
export async function readResult(response: Response): Promise<AttemptResult> {
  // An HTTP server sends these before it passes a request on, so they have no outcome.
  if (response.status === 414 || response.status === 431) {
    await response.body?.cancel();
    const message = `the request's URL or headers are too long (HTTP status ${response.status}); a node accepts 16 KiB`;
    return { outcome: Outcome.ERROR, detail: create(ErrorSchema, { code: "invalid_argument", message }) };
  }
  const body = (await response.json()) as ResponseBody;
  if (response.status === 200) {
    return { outcome: Outcome.OK, body };
  }
  return classifyBody(body);
}

/** Is readResult for a write, whose success also has an outcome. */
export async function readWriteResult(response: Response): Promise<AttemptResult> {
  return classifyBody((await response.json()) as ResponseBody);
}

/** Classifies a WriteResponse, or the body of an error. */
export function classifyBody(body: ResponseBody): AttemptResult {
  const outcome = Outcome[String(body.outcome).replace("OUTCOME_", "") as keyof typeof Outcome];
  if (!outcome) {
    throw new Error("the response has no outcome");
  }
  return { outcome, body, detail: body.error ? parseDetail(body.error) : undefined };
}

/** Classifies the error of a read or a stream. Every refusal has a retry_after_ms. */
export function classifyDetail(detail: ErrorDetail): AttemptResult {
  const outcome = detail.code === "unknown" ? Outcome.UNKNOWN : detail.retryAfterMs ? Outcome.REFUSED : Outcome.ERROR;
  return { outcome, detail };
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
