import type { Admission } from "./backlog.js";

/** The submissions of one epoch are a burst if they exceed MIN_BURST_COUNT plus BURST_FACTOR times their usual number. */
const EPOCH_DURATION_MS = 100;
const MIN_BURST_COUNT = 256;
const BURST_FACTOR = 2;
/** The time constant of the usual number. */
const USUAL_COUNT_EPOCH_COUNT = 8;
/** The longest pause within a burst, such as one for garbage collection. */
const MAX_BURST_GAP_MS = 500;
/**
 * A class is in a closed loop if, in one interval, its peak of outstanding calls changes by at most LOOP_TOLERANCE, at
 * most as many fail, LOOP_TURNOVER are replaced, and LOOP_DELAYED_SHARE are delayed. An overload from independent
 * arrivals raises the peak until its calls fail, and its end lowers the peak.
 */
const LOOP_INTERVAL_MS = 1000;
const LOOP_TOLERANCE = 1 / 64;
const LOOP_TURNOVER = 1 / 16;
const LOOP_DELAYED_SHARE = 1 / 4;
/** A class has an outage while over this many calls of one interval are refused for another cause than capacity. */
const MAX_UNAVAILABLE_COUNT = 256;

/** Is shared by the calls of one epoch, because a burst is recognized after its first calls have started. */
export interface SubmissionEpoch {
  index: number;
  count: number;
  isBurst: boolean;
}

/** Recognizes the calls of a job that does not set bulk: those of a burst, of a closed loop, and of a class that overflows its limit. */
export class JobDetector {
  #epoch: SubmissionEpoch = { index: 0, count: 0, isBurst: false };
  #previousEpoch = this.#epoch;
  #usualCount = 0;
  /** The time of the last submission in a burst. */
  #burstAt = -Infinity;
  /** Is one interval after the last one of a closed loop, or after the last overflow. */
  #loopUntil = -Infinity;
  /** Is one interval after the last refusal of an outage. */
  #outageUntil = -Infinity;
  /** Counts the calls of the current interval that were refused for another cause than capacity. */
  #unavailableCount = 0;
  /** Is true from an overflow until the submissions change their rate or no longer wait. */
  #isOverflowing = false;
  #previousSubmissionCount = 0;
  #outstandingCount = 0;
  #delayedCount = 0;
  #interval = { endsAt: 0, peakCount: 0, previousPeakCount: 0, submissionCount: 0, failureCount: 0 };

  /** isOverflow is true if the call exceeds the limit of live calls. */
  countSubmission(admission: Admission, isOverflow: boolean): void {
    const now = admission.submittedAt;
    const maxCount = MIN_BURST_COUNT + BURST_FACTOR * this.#usualCount;
    const index = Math.floor(now / EPOCH_DURATION_MS);
    const epochCount = index - this.#epoch.index;
    if (epochCount > 0) {
      // The mean covers the empty epochs too, and the start of a job must not count as usual.
      const meanCount = Math.min(this.#epoch.count, maxCount) / epochCount;
      this.#usualCount += (meanCount - this.#usualCount) * Math.min(epochCount / USUAL_COUNT_EPOCH_COUNT, 1);
      this.#previousEpoch = this.#epoch;
      this.#epoch = { index, count: 0, isBurst: now - this.#burstAt < EPOCH_DURATION_MS };
    }
    admission.epoch = this.#epoch;
    // A long job's rate becomes the usual one.
    if (++this.#epoch.count > maxCount || (isOverflow && now - this.#burstAt < MAX_BURST_GAP_MS)) {
      [this.#burstAt, this.#epoch.isBurst] = [now, true];
      this.#previousEpoch.isBurst ||= index - this.#previousEpoch.index <= MAX_BURST_GAP_MS / EPOCH_DURATION_MS;
    }
    if (isOverflow && now >= this.#outageUntil) {
      // A job at a steady rate shows in no other way. In an outage, the calls that wait for its end are what exceeds the limit.
      // A burst covers its own further calls, and those after it are not the job's.
      this.#loopUntil = Math.max(this.#loopUntil, this.#burstAt === now ? now : now + LOOP_INTERVAL_MS);
      this.#isOverflowing = true;
    }
    if (now >= this.#interval.endsAt) {
      this.#finishInterval(now);
    }
    this.#interval.submissionCount++;
    this.#interval.peakCount = Math.max(this.#interval.peakCount, ++this.#outstandingCount);
  }

  /** Returns whether the call sets bulk, has waited for a permit, was submitted in a burst, or has been outstanding in a closed loop or at an overflow. */
  isJob({ isJob, setsBulk, epoch, submittedAt }: Admission): boolean {
    return isJob || setsBulk || (epoch !== undefined && (epoch.isBurst || submittedAt < this.#loopUntil));
  }

  /** Sets admission.isUnavailable. */
  countRefusal(admission: Admission, isUnavailable: boolean, now: number): void {
    const isCounted = isUnavailable && !admission.isUnavailable && admission.epoch !== undefined;
    if (isCounted && ++this.#unavailableCount > MAX_UNAVAILABLE_COUNT) {
      this.#outageUntil = now + LOOP_INTERVAL_MS;
    }
    admission.isUnavailable = isUnavailable;
  }

  markDelayed(admission: Admission): void {
    this.#delayedCount += Number(!admission.isDelayed && admission.epoch !== undefined);
    admission.isDelayed = true;
  }

  countCompletion({ epoch, isDelayed }: Admission, hasResult: boolean): void {
    if (epoch) {
      this.#outstandingCount--;
      this.#delayedCount -= Number(isDelayed);
      this.#interval.failureCount += Number(!hasResult);
    }
  }

  #finishInterval(now: number): void {
    const { peakCount, previousPeakCount, submissionCount, failureCount } = this.#interval;
    const isSteady = Math.max(Math.abs(peakCount - previousPeakCount), failureCount) <= peakCount * LOOP_TOLERANCE;
    const isSaturated = this.#delayedCount >= Math.max(MIN_BURST_COUNT, peakCount * LOOP_DELAYED_SHARE);
    const endsAt = now + LOOP_INTERVAL_MS;
    // The next overflow may come only after the job's last call, so the job lasts while its rate does.
    const counts = [submissionCount, this.#previousSubmissionCount];
    const hasPaused = now > this.#interval.endsAt + MAX_BURST_GAP_MS;
    const keepsRate = !hasPaused && Math.min(...counts) >= Math.max(MIN_BURST_COUNT, Math.max(...counts) / 2);
    this.#isOverflowing &&= isSaturated && keepsRate && now >= this.#outageUntil;
    if (this.#isOverflowing || (isSteady && isSaturated && submissionCount >= peakCount * LOOP_TURNOVER)) {
      this.#loopUntil = endsAt;
    }
    [this.#previousSubmissionCount, this.#unavailableCount] = [submissionCount, 0];
    this.#interval = { endsAt, peakCount: 0, previousPeakCount: peakCount, submissionCount: 0, failureCount: 0 };
  }
}
