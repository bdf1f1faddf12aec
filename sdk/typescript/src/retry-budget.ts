const MAX_TOKEN_COUNT = 1000;
/** Bounds the retries of a busy client to a tenth of its goodput. */
const TOKENS_PER_ANSWER = 0.1;
/** Lets a client that gets no answers retry at all. */
const TOKENS_PER_MS = 0.1;

/** A token bucket for the retries that would add to an overload: those after an attempt timeout or `overloaded`. */
export class RetryBudget {
  #tokenCount = MAX_TOKEN_COUNT;
  #refilledAt = performance.now();

  /** Returns whether it could remove a token. */
  takeToken(): boolean {
    const now = performance.now();
    this.#addTokens((now - this.#refilledAt) * TOKENS_PER_MS);
    this.#refilledAt = now;
    if (this.#tokenCount < 1) {
      return false;
    }
    this.#tokenCount--;
    return true;
  }

  /** Each `overloaded` costs one token. A retry of one that is served returns its token, so a backlog drains quickly. */
  recordAnswer(isOverloaded: boolean, holdsToken: boolean): void {
    this.#addTokens((isOverloaded ? -1 : TOKENS_PER_ANSWER) + Number(holdsToken));
  }

  #addTokens(count: number): void {
    this.#tokenCount = Math.min(Math.max(0, this.#tokenCount + count), MAX_TOKEN_COUNT);
  }
}
