import { clampDelay, watchAbort } from "./timing.js";

interface Waiter {
  /** Is undefined once the wait has ended. */
  grantPermit?: (() => void) | undefined;
  next?: Waiter;
}

/** A counting semaphore that serves its waiters in order. */
export class Semaphore {
  #permitCount: number;
  /** The sentinel of the linked list of waiters. */
  #head: Waiter = {};
  #tail = this.#head;

  constructor(permitCount: number) {
    this.#permitCount = permitCount;
  }

  get hasPermit(): boolean {
    return this.#permitCount > 0;
  }

  /** Returns false, without a permit, after timeoutMs or once signal is aborted. */
  async acquirePermit(timeoutMs: number, signal: AbortSignal): Promise<boolean> {
    if (this.hasPermit) {
      this.#permitCount--;
      return true;
    }
    const waiter: Waiter = {};
    this.#tail.next = waiter;
    this.#tail = waiter;
    let timer: ReturnType<typeof setTimeout> | undefined;
    let stopWatching = () => {};
    const isGranted = await new Promise<boolean>((resolve) => {
      const endWait = (result: boolean) => {
        waiter.grantPermit = undefined;
        resolve(result);
      };
      waiter.grantPermit = () => endWait(true);
      timer = setTimeout(() => endWait(false), clampDelay(timeoutMs));
      stopWatching = watchAbort(signal, () => endWait(false));
    });
    clearTimeout(timer);
    stopWatching();
    return isGranted;
  }

  releasePermit(): void {
    while (this.#head.next) {
      this.#head = this.#head.next;
      if (this.#head.grantPermit) {
        this.#head.grantPermit();
        return;
      }
    }
    this.#permitCount++;
  }
}
