import { JobDetector, type SubmissionEpoch } from "./job-detector.js";
import type { Semaphore } from "./semaphore.js";

const POLL_INTERVAL_MS = 5;
/** Bounds how often the whole backlog is searched for calls that have ended. */
const POLLS_PER_SWEEP = 50;
/** Bounds the extensions of the default timeout. */
const MAX_DEFAULT_TIMEOUT_MS = 15 * 60_000;
/** The age from which a refused call is retried as bulk work, so that new calls precede it. */
const MIN_BULK_RETRY_AGE_MS = 250;
/** From this age, or half of its timeout, a call that does not set bulk competes as an equal again, because new calls would starve it. */
const MAX_BULK_RETRY_AGE_MS = 5000;
/** A class promotes one such attempt per interval, so that the retries do not prolong an overload. */
const PROMOTION_INTERVAL_MS = 10;
/** It promotes another per this many results of calls that have not waited, so that they keep a share of what a job's new calls get. */
const RESULTS_PER_PROMOTION = 4;
/** A promotion may be early by the call's further age over this, so the oldest calls get them first. */
const PROMOTION_LEAD_DIVISOR = 4;
/** For this long after such a result, a promoted attempt needs no token of the retry budget, which ignores age. */
const MAX_RESULT_AGE_MS = 1000;
/** A read that takes this long has waited behind other responses. */
const MIN_SLOW_READ_DURATION_MS = 2000;

/** What the backlog needs to know of a call. Times are on the clock of performance.now. */
export interface Admission {
  submittedAt: number;
  deadline: number;
  /** Is undefined unless the call has the default timeout. */
  defaultTimeoutMs: number | undefined;
  signal: AbortSignal | undefined;
  isBulk: boolean;
  /** Is true if the call has waited for a permit. JobDetector recognizes the other calls of jobs. */
  isJob?: boolean;
  /** Is set if JobDetector counts the call. */
  epoch?: SubmissionEpoch;
  /** Is true if the latest refusal was not for lack of capacity. */
  isUnavailable?: boolean;
  setsBulk?: boolean;
  /** Is true for a read that is no watch. */
  isPlainRead?: boolean;
  /** Is true once the call has been in the backlog, or has waited for a permit or to retry after `overloaded`. */
  isDelayed: boolean;
  /** Counts the call while it runs. */
  slots?: { usedCount: number } | undefined;
}

/** Bounds running calls. A full window forgets its calls periodically: they may wait for an election or another region. */
class Window {
  #slots = { usedCount: 0 };
  #pollCount = 0;

  constructor(
    readonly maxCount: number,
    readonly pollsPerReset: number,
  ) {}

  tryAdd(admission: Admission): boolean {
    if (this.#slots.usedCount >= this.maxCount) {
      return false;
    }
    admission.slots = this.#slots;
    this.#slots.usedCount++;
    return true;
  }

  countPoll(): void {
    this.#pollCount = this.#slots.usedCount < this.maxCount ? 0 : this.#pollCount + 1;
    if (this.#pollCount >= this.pollsPerReset) {
      [this.#slots, this.#pollCount] = [{ usedCount: 0 }, 0];
    }
  }
}

function restartDefaultTimeout(admission: Admission, startedAt: number): void {
  if (admission.defaultTimeoutMs !== undefined) {
    const limit = admission.submittedAt + MAX_DEFAULT_TIMEOUT_MS;
    admission.deadline = Math.max(admission.deadline, Math.min(startedAt + admission.defaultTimeoutMs, limit));
  }
}

function markDelayed(admission: Admission): void {
  if (!admission.isDelayed) {
    admission.isDelayed = true;
    admission.epoch?.countWait();
  }
}

function isJob(admission: Admission): boolean {
  return admission.isJob === true || admission.setsBulk === true || admission.epoch?.isJob === true;
}

interface Waiter {
  admission: Admission;
  /** Is false for a refused call that returns to the backlog. */
  isNew: boolean;
  resolve: (isStarted: boolean) => void;
}

/** Holds the calls of a job that is submitted faster than the nodes serve it. New calls pass it. See docs/overload.md. */
export class Backlog {
  readonly #live: Window;
  readonly #bulk: Window;
  #waiters: (Waiter | undefined)[] = [];
  #headIndex = 0;
  #timer: ReturnType<typeof setInterval> | undefined;
  #pollCount = 0;
  /** When a job's delayed call last got a result. */
  #progressedAt = -Infinity;
  /** When a read that was not delayed and has taken MIN_SLOW_READ_DURATION_MS last got a result. */
  #slowReadAt = -Infinity;
  /** The few calls that JobDetector finds in no job are apart. A job's older calls would take all of their promotions and tokens. */
  readonly #nextPromotionAt = { job: -Infinity, isolated: -Infinity };
  #tokenlessUntil = -Infinity;
  readonly #jobs = new JobDetector();

  /** Up to maxLiveCount calls start at once, and a quarter as many run as bulk work. */
  constructor(maxLiveCount = 8192) {
    this.#live = new Window(maxLiveCount, 40);
    this.#bulk = new Window(maxLiveCount / 4, 200);
  }

  /** Returns whether the call starts now. Otherwise its caller awaits waitForStart. */
  tryStart(admission: Admission): boolean {
    if (admission.isBulk) {
      return false;
    }
    admission.epoch = this.#jobs.getEpoch(admission.submittedAt);
    return this.#live.tryAdd(admission);
  }

  /** Returns false if the call ends first. */
  waitForStart(admission: Admission): Promise<boolean> {
    const isNew = !admission.isDelayed;
    admission.isBulk = true;
    markDelayed(admission);
    this.#timer ??= setInterval(() => this.#poll(), POLL_INTERVAL_MS);
    return new Promise((resolve) => this.#waiters.push({ admission, isNew, resolve }));
  }

  /** Returns false if the call ends before it has a permit. One that waits is delayed, like a call in the backlog. */
  async waitForPermit(permits: Semaphore, admission: Admission, signal: AbortSignal): Promise<boolean> {
    if (permits.hasPermit) {
      return permits.acquirePermit(0, signal);
    }
    let holdsPermit: boolean;
    admission.isJob = true;
    do {
      holdsPermit = await permits.acquirePermit(admission.deadline - performance.now(), signal);
      this.extendDeadline(admission);
    } while (!holdsPermit && !signal.aborted && performance.now() < admission.deadline);
    return holdsPermit;
  }

  /** Is for a call that waits for capacity. If that is a job's, its default timeout counts from the last result of such a call. */
  extendDeadline(admission: Admission): void {
    markDelayed(admission);
    if (isJob(admission)) {
      restartDefaultTimeout(admission, Math.max(this.#progressedAt, this.#slowReadAt));
    }
  }

  /**
   * Is for an unanswered call, and returns its deadline. The response to a read may wait behind those of other reads.
   * A refusal shows that it does not.
   */
  extendReadDeadline(admission: Admission): number {
    if (admission.isPlainRead && !admission.isUnavailable) {
      if (isJob(admission)) {
        this.extendDeadline(admission);
      } else if (!admission.isDelayed) {
        restartDefaultTimeout(admission, this.#slowReadAt);
      }
    }
    return admission.deadline;
  }

  /** Returns whether the next attempt of a refused call starts now, and then decides whether it is bulk work. */
  admitRetry(admission: Admission, holdsToken: boolean): boolean {
    const now = performance.now();
    const ageMs = now - admission.submittedAt;
    const excessAgeMs = ageMs - Math.min(MAX_BULK_RETRY_AGE_MS, (admission.deadline - admission.submittedAt) / 2);
    const kind = admission.epoch && !isJob(admission) ? "isolated" : "job";
    const isDue = excessAgeMs >= 0 && this.#nextPromotionAt[kind] <= now + excessAgeMs / PROMOTION_LEAD_DIVISOR;
    if (isDue && !admission.setsBulk && (kind === "isolated" || holdsToken || now < this.#tokenlessUntil)) {
      this.#nextPromotionAt[kind] = Math.max(this.#nextPromotionAt[kind], now) + PROMOTION_INTERVAL_MS;
      admission.isBulk = false;
      return true;
    }
    admission.isBulk ||= ageMs >= MIN_BULK_RETRY_AGE_MS;
    return holdsToken;
  }

  /** Stops counting the call as running. */
  releaseSlot(admission: Admission): void {
    if (admission.slots) {
      admission.slots.usedCount--;
      admission.slots = undefined;
    }
  }

  finishCall(admission: Admission, hasResult: boolean): void {
    this.releaseSlot(admission);
    if (!admission.isDelayed && hasResult && this.#nextPromotionAt.job > admission.submittedAt) {
      this.#nextPromotionAt.job -= PROMOTION_INTERVAL_MS / RESULTS_PER_PROMOTION;
      this.#tokenlessUntil = admission.submittedAt + MAX_RESULT_AGE_MS;
    }
    if (admission.isDelayed && hasResult && isJob(admission)) {
      this.#progressedAt = performance.now();
    } else if (!admission.isDelayed && admission.isPlainRead && hasResult) {
      const now = performance.now();
      if (now - admission.submittedAt >= MIN_SLOW_READ_DURATION_MS) {
        admission.epoch?.countWait();
        this.#slowReadAt = now;
      }
    }
  }

  #poll(): void {
    const now = performance.now();
    if (this.#pollCount++ === 0) {
      // A busy event loop delays the first poll, before which these calls could not start.
      for (const waiter of this.#waiters) {
        if (waiter?.isNew) {
          restartDefaultTimeout(waiter.admission, now);
        }
      }
    }
    this.#live.countPoll();
    this.#bulk.countPoll();
    const endIfExpired = ({ admission, resolve }: Waiter) => {
      this.extendDeadline(admission);
      const hasEnded = admission.signal?.aborted || now >= admission.deadline;
      if (hasEnded) {
        resolve(false);
      }
      return hasEnded;
    };
    if (this.#pollCount % POLLS_PER_SWEEP === 0) {
      [this.#waiters, this.#headIndex] = [this.#waiters.filter((waiter) => waiter && !endIfExpired(waiter)), 0];
    }
    for (let next = this.#waiters[this.#headIndex]; next; next = this.#waiters[this.#headIndex]) {
      if (!endIfExpired(next)) {
        if (!this.#bulk.tryAdd(next.admission)) {
          return;
        }
        next.resolve(true);
      }
      this.#waiters[this.#headIndex++] = undefined;
    }
    clearInterval(this.#timer);
    [this.#timer, this.#waiters, this.#headIndex, this.#pollCount] = [undefined, [], 0, 0];
  }
}
