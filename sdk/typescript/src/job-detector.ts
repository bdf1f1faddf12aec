/** A call belongs to a job if over MAX_ISOLATED_COUNT calls of its own epoch and of the two adjacent ones have had to wait. */
const EPOCH_DURATION_MS = 500;
const MAX_ISOLATED_COUNT = 32;

/** Is shared by the calls that are submitted in one EPOCH_DURATION_MS. */
export class SubmissionEpoch {
  /** These count the calls that have had to wait, of the previous epoch, this one and the next. Adjacent epochs share them. */
  readonly #previous: { count: number };
  readonly #own: { count: number };
  readonly #next = { count: 0 };

  constructor(
    readonly index: number,
    latest: SubmissionEpoch | undefined,
  ) {
    const isAdjacent = latest?.index === index - 1;
    this.#previous = isAdjacent ? latest.#own : { count: 0 };
    this.#own = isAdjacent ? latest.#next : { count: 0 };
  }

  /** Takes each call at most once. */
  countWait(): void {
    this.#own.count++;
  }

  get isJob(): boolean {
    return this.#previous.count + this.#own.count + this.#next.count > MAX_ISOLATED_COUNT;
  }
}

/** Recognizes the calls of a job that does not set bulk. See journal/default-timeout.md. */
export class JobDetector {
  #epoch: SubmissionEpoch | undefined;

  getEpoch(submittedAt: number): SubmissionEpoch {
    const index = Math.floor(submittedAt / EPOCH_DURATION_MS);
    if (!this.#epoch || index > this.#epoch.index) {
      this.#epoch = new SubmissionEpoch(index, this.#epoch);
    }
    return this.#epoch;
  }
}
