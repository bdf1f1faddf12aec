import type { Semaphore } from "./semaphore.js";

const POLL_INTERVAL_MS = 5;
/** Bounds how often the whole backlog is searched for calls that have ended. */
const POLLS_PER_SWEEP = 50;
/** Bounds the extensions of the default timeout. */
const MAX_DEFAULT_TIMEOUT_MS = 15 * 60_000;

/** What the backlog needs to know of a call. Times are on the clock of performance.now. */
export interface Admission {
  submittedAt: number;
  deadline: number;
  /** Is undefined unless the call has the default timeout. */
  defaultTimeoutMs: number | undefined;
  signal: AbortSignal | undefined;
  isBulk: boolean;
  /** Is true once the call has been in the backlog, or has waited for a permit or to retry after `overloaded`. */
  isDelayed: boolean;
  /** Counts the call while it runs. */
  slots?: { usedCount: number };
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

interface Waiter {
  admission: Admission;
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
  /** When a delayed call last got a result, or the backlog was first polled, which a busy event loop delays. */
  #progressedAt = -Infinity;

  /** Up to maxLiveCount calls start at once, and a quarter as many run as bulk work. */
  constructor(maxLiveCount = 8192) {
    this.#live = new Window(maxLiveCount, 40);
    this.#bulk = new Window(maxLiveCount / 4, 200);
  }

  /** Returns whether the call starts now. Otherwise its caller awaits waitForStart. */
  tryStart(admission: Admission): boolean {
    return !admission.isBulk && this.#live.tryAdd(admission);
  }

  /** Returns false if the call ends first. */
  waitForStart(admission: Admission): Promise<boolean> {
    admission.isBulk = true;
    this.#timer ??= setInterval(() => this.#poll(), POLL_INTERVAL_MS);
    return new Promise((resolve) => this.#waiters.push({ admission, resolve }));
  }

  /** Returns false if the call ends before it has a permit. One that waits is delayed, like a call in the backlog. */
  async waitForPermit(permits: Semaphore, admission: Admission, signal: AbortSignal): Promise<boolean> {
    if (permits.hasPermit) {
      return permits.acquirePermit(0, signal);
    }
    let holdsPermit: boolean;
    do {
      holdsPermit = await permits.acquirePermit(admission.deadline - performance.now(), signal);
      this.extendDeadline(admission);
    } while (!holdsPermit && !signal.aborted && performance.now() < admission.deadline);
    return holdsPermit;
  }

  /** Lets the default timeout of a delayed call count from the last result of such a call. */
  extendDeadline(admission: Admission): void {
    admission.isDelayed = true;
    if (admission.defaultTimeoutMs !== undefined) {
      const limit = admission.submittedAt + MAX_DEFAULT_TIMEOUT_MS;
      const extended = Math.min(this.#progressedAt + admission.defaultTimeoutMs, limit);
      admission.deadline = Math.max(admission.deadline, extended);
    }
  }

  finishCall(admission: Admission, hasResult: boolean): void {
    if (admission.slots) {
      admission.slots.usedCount--;
    }
    if (admission.isDelayed && hasResult) {
      this.#progressedAt = performance.now();
    }
  }

  #poll(): void {
    const now = performance.now();
    if (this.#pollCount++ === 0) {
      this.#progressedAt = now;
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
