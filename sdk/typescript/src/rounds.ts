/** An announcement outlasts a few of a node's heartbeats. */
const LIFETIME_MS = 250;
const MAX_INTERVAL_MS = 100;
/** The node's delay suits a stream to the shard's leader. An HTTP request takes longer to decode, and may be forwarded. */
const LEAD_MS = 2;

/** The commit rounds that a busy node has announced. A request waits for the next one anyway, so it waits here for others. */
export class RoundSchedule {
  #sendAt = 0;
  #intervalMs = 0;
  #expiresAt = 0;

  /** Takes a BatchResponse that has arrived at now, on the clock of performance.now. */
  observeMessage(message: Record<string, unknown>, now: number): void {
    this.#intervalMs = Number(message.round_interval_us ?? 0) / 1000;
    this.#sendAt = now + Number(message.send_delay_us ?? 0) / 1000 - LEAD_MS;
    this.#expiresAt = this.#intervalMs > 0 && this.#intervalMs <= MAX_INTERVAL_MS ? now + LIFETIME_MS : 0;
  }

  /** Returns the time until the next batch is due, or undefined if the node announces no rounds. */
  getSendDelayMs(now: number): number | undefined {
    const interval = this.#intervalMs;
    return now < this.#expiresAt ? (((this.#sendAt - now) % interval) + interval) % interval : undefined;
  }
}
