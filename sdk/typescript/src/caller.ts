import { create, type JsonValue } from "@bufbuild/protobuf";
import type { Admission } from "./backlog.js";
import { Batcher } from "./batcher.js";
import { type CallClass, ClassState, classifyCall } from "./call-class.js";
import { DetourSelector } from "./detour-selector.js";
import { SunreachError } from "./error.js";
import { type Error as ErrorDetail, ErrorSchema, Outcome } from "./generated/sunreach/v1/common_pb.js";
import { Semaphore } from "./semaphore.js";
import { setSilenceInterval, sleep, watchAbort } from "./timing.js";
import {
  type AttemptResult,
  describeFailure,
  type HttpCall,
  isNoRouteRefusal,
  needsDetour,
  type Transport,
} from "./transport.js";

const MIN_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 80;
/** The backoff after `region_unreachable` grows by this step: first retries find a healed link, and a long cut draws few. */
const UNREACHABLE_BACKOFF_STEP_MS = 25;
const MAX_UNREACHABLE_BACKOFF_MS = 500;
/** Bounds the interval at which a call polls an empty retry budget. */
const MAX_BUDGET_BACKOFF_MS = 1000;
/** Bounds the calls of a class that wait to retry after `overloaded`. Others join the backlog, or fail. */
const MAX_RETRY_QUEUE_LENGTH = 16_384;
/** Bounds the running calls that cannot be batched, such as issuePlayerToken, because each occupies a connection. */
const MAX_UNBATCHED_CALL_COUNT = 64;
/** Lengthens a call's attempts after each timeout, so that a slow call makes few of them. */
const ATTEMPT_TIMEOUT_FACTOR = 4;
/** The errors that a request can get although an identical copy of it has just been executed. */
const TRANSIENT_ERROR_CODES = ["unauthenticated", "internal"];

/** The state of one call over its attempts. */
interface Execution {
  call: HttpCall;
  admission: Admission;
  classState: ClassState;
  /** Each resolves if an attempt that a retry has superseded gets a final result. */
  lateResults: Promise<AttemptResult>[];
  /** Counts the attempts that have timed out. A stall says nothing about how long the call takes. */
  timeoutCount: number;
  /** Is true if the attempt retries a refusal from the retry budget. */
  holdsToken?: boolean;
  /** The index of the endpoint that gets the next attempt instead of the selected one. */
  detourIndex?: number | undefined;
}

/** Retries calls by the rules of the outcomes. */
export class Caller {
  // Writes have batches of their own, so that large responses never delay them.
  readonly #batchers = new Map<number | undefined, Record<"live" | "bulk", Record<"write" | "read", Batcher>>>();
  readonly #detours: DetourSelector;
  readonly #classes: Record<CallClass, ClassState> = {
    write: new ClassState("write"),
    read: new ClassState("read"),
    search: new ClassState("search"),
    scan: new ClassState("scan"),
  };
  readonly #unbatchedCalls = new Semaphore(MAX_UNBATCHED_CALL_COUNT);

  constructor(readonly transport: Transport) {
    this.#detours = new DetourSelector(transport.endpoints);
  }

  getClassState(callClass: CallClass): ClassState {
    return this.#classes[callClass];
  }

  #getBatcher({ call, admission, detourIndex }: Execution): Batcher {
    let batchers = this.#batchers.get(detourIndex);
    if (!batchers) {
      const createBatchers = (isBulk: boolean) => ({
        write: new Batcher(this.transport, "write", isBulk, detourIndex),
        read: new Batcher(this.transport, "read", isBulk, detourIndex),
      });
      batchers = { live: createBatchers(false), bulk: createBatchers(true) };
      this.#batchers.set(detourIndex, batchers);
    }
    return batchers[admission.isBulk ? "bulk" : "live"][call.key ? "write" : "read"];
  }

  /**
   * Returns the body of the successful attempt, or throws a SunreachError. It passes the consistency token of each
   * response, a rejection's too, to observeToken.
   */
  async execute(call: HttpCall, observeToken: (token: string) => void): Promise<JsonValue> {
    const [submittedAt, timeoutMs] = [performance.now(), call.timeoutMs ?? this.transport.timeoutMs];
    const admission: Admission = {
      submittedAt,
      deadline: submittedAt + timeoutMs,
      defaultTimeoutMs: call.timeoutMs === undefined && this.transport.hasDefaultTimeout ? timeoutMs : undefined,
      signal: call.signal,
      isBulk: call.isBulk === true,
      setsBulk: call.isBulk === true,
      isPlainRead: call.element !== undefined && !call.key && !call.waitMs,
      isDelayed: false,
    };
    const classState = this.getClassState(classifyCall(call));
    // A watch waits without load.
    if (call.element === undefined || call.buildWatchRetry || classState.backlog.tryStart(admission)) {
      if (admission.defaultTimeoutMs !== undefined) {
        // Nothing is sent before the code that submits a job yields, which can take longer than the timeout.
        await undefined;
        admission.deadline = performance.now() + timeoutMs;
      }
    } else if (!(await classState.backlog.waitForStart(admission))) {
      classState.backlog.finishCall(admission, false);
      const detail = create(ErrorSchema, { code: "overloaded", message: "the call ended in the client's backlog" });
      throw new SunreachError(Outcome.REFUSED, detail, call.key);
    }
    let hasResult = true;
    try {
      return await this.#runCall({ call, admission, classState }, observeToken);
    } catch (error) {
      const resultOutcomes = [Outcome.REJECTED, Outcome.ERROR, ...(call.waitMs === 0 ? [Outcome.PENDING] : [])];
      hasResult = error instanceof SunreachError && resultOutcomes.includes(error.outcome);
      throw error;
    } finally {
      classState.backlog.finishCall(admission, hasResult);
    }
  }

  async #runCall(
    { call, admission, classState }: Omit<Execution, "lateResults" | "timeoutCount">,
    observeToken: (token: string) => void,
  ): Promise<JsonValue> {
    const completion = new AbortController();
    const execution: Execution = {
      call: { ...call, signal: completion.signal },
      admission,
      classState,
      lateResults: [],
      timeoutCount: 0,
    };
    const stopWatching = watchAbort(call.signal, () => completion.abort(call.signal?.reason));
    let holdsPermit = false;
    try {
      if (call.element === undefined) {
        holdsPermit = await classState.backlog.waitForPermit(this.#unbatchedCalls, admission, completion.signal);
        if (!holdsPermit) {
          const { outcome, detail } = describeFailure("the call ended before it was sent", false);
          throw new SunreachError(outcome, detail, call.key);
        }
      }
      return await this.#runAttempts(execution, observeToken);
    } finally {
      if (holdsPermit) {
        this.#unbatchedCalls.releasePermit();
      }
      stopWatching();
      if (execution.lateResults.length > 0) {
        completion.abort();
      }
    }
  }

  async #runAttempts(execution: Execution, observeToken: (token: string) => void): Promise<JsonValue> {
    const { call, classState } = execution;
    const waitDeadline = performance.now() + (call.waitMs ?? 0);
    // Once an attempt may have taken effect, only a final result replaces this.
    let uncertainOutcome: Outcome | undefined;
    let mayRefreshToken = this.transport.refreshesToken;
    let previousResult: AttemptResult | undefined;
    let refusingIndexes: number[] = [];
    for (let attemptCount = 1; ; attemptCount++) {
      const endpointIndex = execution.detourIndex ?? this.transport.endpoints.getIndex();
      let result = await this.#runAttempt(execution, endpointIndex);
      // The answer to the previous attempt says more than one that has ended unsent.
      result = result.hasEndedUnsent ? (previousResult ?? result) : result;
      previousResult = result;
      if (execution.detourIndex !== undefined && !this.#detours.recordResult(endpointIndex, result)) {
        execution.detourIndex = undefined;
      }
      const { outcome, detail, body } = result;
      const isOverloaded = detail?.code === "overloaded";
      if (body || isOverloaded) {
        classState.budget.recordAnswer(isOverloaded, execution.holdsToken ?? false);
      }
      if (outcome === Outcome.REFUSED) {
        execution.admission.isUnavailable = !isOverloaded;
      }
      if (body?.consistency_token) {
        observeToken(body.consistency_token);
      }
      if (outcome === Outcome.OK) {
        return body ?? null;
      }
      if (outcome === Outcome.REJECTED) {
        throw new SunreachError(outcome, detail, call.key);
      }
      if (call.key && outcome === Outcome.PENDING) {
        uncertainOutcome = outcome;
      } else if (call.key && (outcome === Outcome.UNKNOWN || this.#mayAnswerResentCopy(result))) {
        uncertainOutcome ??= Outcome.UNKNOWN;
      }
      let isRetryable = outcome !== Outcome.ERROR && (outcome !== Outcome.PENDING || call.waitMs !== 0);
      // A quota outlasts a call's timeout, so the caller learns of it at once.
      isRetryable &&= detail?.code !== "quota_exceeded";
      if (detail?.code === "unauthenticated" && mayRefreshToken) {
        [isRetryable, mayRefreshToken] = [true, false];
      }
      execution.holdsToken = false;
      let delayMs = Math.max(detail?.retryAfterMs ?? 0, getBackoffMs(attemptCount, detail?.code));
      if (needsDetour(call, result)) {
        refusingIndexes.push(endpointIndex);
        execution.detourIndex = this.#detours.selectDetour(refusingIndexes);
        [delayMs, refusingIndexes] = execution.detourIndex === undefined ? [delayMs, []] : [0, refusingIndexes];
      }
      // A call that waits for the end of an outage must not push those for running cells into the backlog.
      // Bulk work stays counted, which paces its job.
      if (
        !execution.admission.isBulk &&
        delayMs > 0 &&
        (isNoRouteRefusal(result) || detail?.code === "region_unreachable")
      ) {
        classState.backlog.releaseSlot(execution.admission);
      }
      let canRetry = isRetryable;
      if (canRetry && isOverloaded && classState.retryQueueLength >= MAX_RETRY_QUEUE_LENGTH) {
        canRetry = await this.#waitInBacklog(execution);
      } else if (canRetry) {
        classState.retryQueueLength += Number(isOverloaded);
        canRetry = await this.#waitForRetry(execution, delayMs, isOverloaded);
        classState.retryQueueLength -= Number(isOverloaded);
      }
      if (!canRetry) {
        throw uncertainOutcome && uncertainOutcome !== outcome
          ? new SunreachError(uncertainOutcome, describeUncertainty(uncertainOutcome, detail), call.key, detail)
          : new SunreachError(outcome, detail, call.key);
      }
      if (call.buildWatchRetry) {
        // The call's timeout allows for only one whole wait. A wait_ms of zero would select the default.
        const waitMs = Math.max(1, Math.floor(waitDeadline - performance.now()));
        execution.call = { ...call, ...call.buildWatchRetry(waitMs), waitMs };
      }
    }
  }

  /** Returns whether a node's denial may answer a second copy of a request, whose first copy took effect. */
  #mayAnswerResentCopy({ outcome, detail, body }: AttemptResult): boolean {
    const isTransient = outcome === Outcome.REFUSED || TRANSIENT_ERROR_CODES.includes(detail?.code ?? "");
    return this.transport.resendsRequests && body !== undefined && isTransient;
  }

  /**
   * Returns the result of a new attempt, or the final result of a superseded one. After its timeout, or that of its
   * batch, the attempt stays outstanding, and counts as unknown only if the retry budget allows a retry. A retry
   * after a stall needs no token, because the stalled node does no work.
   */
  async #runAttempt(execution: Execution, endpointIndex: number): Promise<AttemptResult> {
    const { call, admission, classState, lateResults } = execution;
    let expire = () => {};
    let stopWatchingStall = () => {};
    let isStalled = false;
    const timeout = new Promise<undefined>((resolve) => {
      stopWatchingStall = this.transport.stalls.subscribe(endpointIndex, () => {
        isStalled = true;
        resolve(undefined);
      });
      expire = () => classState.budget.takeToken() && resolve(undefined);
    });
    const timeoutFactor = ATTEMPT_TIMEOUT_FACTOR ** execution.timeoutCount;
    let remainingSilenceCount = timeoutFactor;
    const onSilence = () => --remainingSilenceCount <= 0 && expire();
    const batcher = this.#getBatcher(execution);
    const extendDeadline = () => classState.backlog.extendReadDeadline(admission);
    const attempt = batcher.attempt(call, admission.deadline, extendDeadline, onSilence);
    const timer = setSilenceInterval(expire, this.transport.getAttemptTimeoutMs(call, timeoutFactor));
    const result = await Promise.race([...lateResults, attempt, timeout]).finally(() => {
      clearInterval(timer);
      stopWatchingStall();
      remainingSilenceCount = Infinity;
    });
    if (result) {
      return result;
    }
    lateResults.push(new Promise((resolve) => attempt.then((late) => isFinal(late) && resolve(late))));
    execution.timeoutCount += Number(!isStalled);
    const failure = describeFailure(isStalled ? "the node is stalled" : "no response before the timeout", true);
    this.transport.recordResult(endpointIndex, failure);
    return failure;
  }

  /** Is for a refused call beyond the retry queue. Returns false if it ends first, or has a timeout of the caller's. */
  async #waitInBacklog({ call, admission, classState: { backlog } }: Execution): Promise<boolean> {
    if (admission.defaultTimeoutMs === undefined || call.element === undefined || call.buildWatchRetry) {
      return false;
    }
    backlog.extendDeadline(admission);
    // The call counts as running meanwhile, which limits the rate of refusals.
    if (!(await sleep(Math.min(MAX_BUDGET_BACKOFF_MS, admission.deadline - performance.now()), call.signal))) {
      return false;
    }
    backlog.releaseSlot(admission);
    return backlog.waitForStart(admission);
  }

  /** Returns false if the call ends before its retry may start. It doubles delayMs while a needed token is missing. */
  async #waitForRetry(execution: Execution, delayMs: number, needsToken: boolean): Promise<boolean> {
    const { call, admission, classState } = execution;
    for (let baseMs = delayMs; ; baseMs = Math.min(2 * baseMs, MAX_BUDGET_BACKOFF_MS)) {
      // Jitter spreads the retries of requests that failed together.
      const jitteredMs = baseMs * (1 + Math.random() / 4);
      if (needsToken) {
        classState.backlog.extendDeadline(admission);
      } else if (performance.now() + jitteredMs >= admission.deadline) {
        classState.backlog.extendReadDeadline(admission);
      }
      if (performance.now() + jitteredMs >= admission.deadline || !(await sleep(jitteredMs, call.signal))) {
        return false;
      }
      if (!needsToken) {
        return true;
      }
      execution.holdsToken = classState.budget.takeToken();
      classState.backlog.extendDeadline(admission);
      if (classState.backlog.admitRetry(admission, execution.holdsToken)) {
        return true;
      }
    }
  }
}

/** Returns the detail of an uncertain outcome, which never has the code of the last attempt's denial. */
function describeUncertainty(outcome: Outcome, last: ErrorDetail | undefined): ErrorDetail | undefined {
  const message = `an earlier attempt may take effect; the last one got ${last?.code}: ${last?.message}`;
  return outcome === Outcome.UNKNOWN
    ? create(ErrorSchema, { code: "unknown", message, retryAfterMs: last?.retryAfterMs ?? 0 })
    : undefined;
}

function getBackoffMs(attemptCount: number, code: string | undefined): number {
  return code === "region_unreachable"
    ? Math.min(attemptCount * UNREACHABLE_BACKOFF_STEP_MS, MAX_UNREACHABLE_BACKOFF_MS)
    : Math.min(MIN_BACKOFF_MS * 2 ** (attemptCount - 1), MAX_BACKOFF_MS);
}

function isFinal({ outcome }: AttemptResult): boolean {
  return outcome === Outcome.OK || outcome === Outcome.REJECTED;
}
