/** A timer with a longer delay, Infinity included, would fire at once. */
const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

export function clampDelay(delayMs: number): number {
  return Math.min(delayMs, MAX_TIMER_DELAY_MS);
}

const TICKS_PER_TIMEOUT = 4;

/**
 * Is setInterval for the timeout of a response. It counts ticks, of which a blocked event loop has only one, because
 * due timers run before the responses that have arrived meanwhile.
 */
export function setSilenceInterval(callback: () => void, timeoutMs: number): ReturnType<typeof setInterval> {
  let tickCount = 0;
  const countTick = () => ++tickCount % TICKS_PER_TIMEOUT === 0 && callback();
  return setInterval(countTick, clampDelay(Math.ceil(timeoutMs / TICKS_PER_TIMEOUT)));
}

/** Each signal has one listener, however many calls share it, so that Node.js reports no listener leak. */
const abortCallbacks = new WeakMap<AbortSignal, Set<() => void>>();

/**
 * Calls callback once signal is aborted, at once if it already is, unless the returned function has been called.
 * AbortSignal.any has no such function, and on Node.js 20 keeps every result for as long as signal lives.
 */
export function watchAbort(signal: AbortSignal | undefined, callback: () => void): () => void {
  if (signal?.aborted) {
    callback();
  }
  if (!signal || signal.aborted) {
    return () => {};
  }
  const callbacks = abortCallbacks.get(signal) ?? new Set();
  if (!abortCallbacks.has(signal)) {
    abortCallbacks.set(signal, callbacks);
    signal.addEventListener("abort", () => {
      for (const pending of callbacks) {
        pending();
      }
    });
  }
  callbacks.add(callback);
  return () => callbacks.delete(callback);
}

/** Waits for durationMs, and returns false as soon as signal is aborted. */
export async function sleep(durationMs: number, signal?: AbortSignal): Promise<boolean> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  let stopWatching = () => {};
  await new Promise<void>((resolve) => {
    timer = setTimeout(resolve, clampDelay(durationMs));
    stopWatching = watchAbort(signal, resolve);
  });
  clearTimeout(timer);
  stopWatching();
  return !signal?.aborted;
}
