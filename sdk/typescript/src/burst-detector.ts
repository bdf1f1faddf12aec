/** The submissions of one epoch are a burst if they exceed MIN_BURST_COUNT plus BURST_FACTOR times their usual number. */
const EPOCH_DURATION_MS = 100;
const MIN_BURST_COUNT = 256;
const BURST_FACTOR = 2;
/** The time constant of the usual number. */
const USUAL_COUNT_EPOCH_COUNT = 8;

/** Recognizes a job that does not set bulk by the rate of its submissions, which an overload does not change. */
export class BurstDetector {
  /** The time of the last submission in a burst. */
  burstAt = -Infinity;
  #epoch = 0;
  #count = 0;
  #usualCount = 0;

  countSubmission(now: number): void {
    const maxCount = MIN_BURST_COUNT + BURST_FACTOR * this.#usualCount;
    const epochCount = Math.floor(now / EPOCH_DURATION_MS) - this.#epoch;
    if (epochCount > 0) {
      // The mean covers the empty epochs too, and the start of a job must not count as usual.
      const meanCount = Math.min(this.#count, maxCount) / epochCount;
      this.#usualCount += (meanCount - this.#usualCount) * Math.min(epochCount / USUAL_COUNT_EPOCH_COUNT, 1);
      [this.#epoch, this.#count] = [this.#epoch + epochCount, 0];
    }
    if (++this.#count > maxCount) {
      this.burstAt = now;
    }
  }
}
