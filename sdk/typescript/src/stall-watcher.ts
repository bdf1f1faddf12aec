import { sleep } from "./timing.js";

/** Most responses come sooner, and a cell needs longer for its verdict. */
const WATCH_DELAY_MS = 30;
/** Follows a watch that has failed, so that a node that is down gets few. */
const FAILURE_DELAY_MS = 250;

interface WatchedEndpoint {
  nodeId: string;
  /** The time at which each callback was added, oldest first. */
  subscribers: Map<() => void, number>;
  isWatched: boolean;
}

/** Asks another node whether an endpoint that owes a response is stalled, with at most one request per endpoint at a time. */
export class StallWatcher {
  readonly #endpoints = new Map<number, WatchedEndpoint>();

  constructor(
    /** Calls WatchNode on a node other than the endpoint with the given index. */
    private readonly watchNode: (index: number, nodeId: string) => Promise<boolean>,
    private readonly onStall: (index: number) => void,
  ) {}

  /** Records an endpoint's Sunreach-Node header. An endpoint without one is never watched. */
  recordNodeId(index: number, nodeId: string): void {
    this.#getEndpoint(index).nodeId = nodeId;
  }

  /** Calls callback once the endpoint with the given index is stalled or silent, unless the returned function has been called. */
  subscribe(index: number, callback: () => void): () => void {
    const endpoint = this.#getEndpoint(index);
    endpoint.subscribers.set(callback, performance.now());
    if (endpoint.nodeId && !endpoint.isWatched) {
      void this.#watchEndpoint(index, endpoint);
    }
    return () => endpoint.subscribers.delete(callback);
  }

  notifySubscribers(index: number): void {
    const { subscribers } = this.#getEndpoint(index);
    const callbacks = [...subscribers.keys()];
    subscribers.clear();
    for (const callback of callbacks) {
      callback();
    }
  }

  #getEndpoint(index: number): WatchedEndpoint {
    const endpoint = this.#endpoints.get(index) ?? { nodeId: "", subscribers: new Map(), isWatched: false };
    this.#endpoints.set(index, endpoint);
    return endpoint;
  }

  async #watchEndpoint(index: number, endpoint: WatchedEndpoint): Promise<void> {
    const { subscribers } = endpoint;
    endpoint.isWatched = true;
    while (subscribers.size > 0) {
      const [oldestTime = 0] = subscribers.values();
      const delayMs = oldestTime + WATCH_DELAY_MS - performance.now();
      if (delayMs > 0) {
        await sleep(delayMs);
      } else if (await this.watchNode(index, endpoint.nodeId).catch(() => sleep(FAILURE_DELAY_MS).then(() => false))) {
        this.onStall(index);
        this.notifySubscribers(index);
      }
    }
    endpoint.isWatched = false;
  }
}
