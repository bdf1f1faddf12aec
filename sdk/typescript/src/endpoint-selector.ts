import { setSilenceInterval, sleep } from "./timing.js";

/** How long the client avoids a node that is impaired or stalled. It then returns, which evens the load again. */
const AVOIDANCE_DURATION_MS = 30_000;
/** A new endpoint that has not responded for this long makes the client probe all endpoints. */
const PROBE_DELAY_MS = 200;
const MIN_PROBE_INTERVAL_MS = 1000;
/** An endpoint is silent if its probe takes this much longer than the fastest, whose time counts for a handshake too. */
const PROBE_MARGIN_MS = 250;
/** An endpoint counts as responding for this long after a response. */
const MAX_RESPONSE_AGE_MS = 3000;
const HANDSHAKE_ROUND_TRIP_COUNT = 3;

interface Endpoint {
  index: number;
  /** Lasts from a failed probe until the next response. */
  isSilent: boolean;
  /** Whether it has responded to anything since its last probe started. */
  hasResponded: boolean;
  respondedAt?: number;
  probe?: { startedAt: number; response: Promise<unknown> };
}

/** Chooses the one node that gets the client's requests. Times are on the clock of performance.now. */
export class EndpointSelector {
  readonly #endpoints: Endpoint[];
  #index: number;
  #avoided: { index: number; until: number } | undefined;
  /**
   * The earliest attempt timeout of the requests that the current endpoint has got since its last response. It outlives
   * an aborted call, whose own timer does not.
   */
  #silenceDeadline = Infinity;
  /** Whether the current endpoint has responded since it was selected. */
  #isConfirmed = false;
  #isConfirming = false;

  constructor(
    endpointCount: number,
    /** Sends a request that a node answers at once, and calls recordResponse. It rejects without a response. */
    private readonly sendProbe: (index: number) => Promise<unknown>,
    private readonly onSilence: (index: number) => void,
  ) {
    this.#endpoints = Array.from({ length: endpointCount }, (_, index) => ({
      index,
      isSilent: false,
      hasResponded: false,
    }));
    this.#index = Math.floor(Math.random() * endpointCount);
  }

  /** Returns the index of the endpoint that the next attempt goes to. */
  getIndex(): number {
    if (this.#avoided && performance.now() >= this.#avoided.until) {
      const { index } = this.#avoided;
      this.#avoided = undefined;
      this.selectEndpoint(this.#endpoints[index]?.isSilent ? this.#index : index);
    } else if (performance.now() >= this.#silenceDeadline) {
      this.leaveEndpoint(this.#index);
    }
    return this.#index;
  }

  /** Leaves the endpoint after timeoutMs, unless it has responded to any request by then. */
  recordRequest(index: number, timeoutMs: number): void {
    if (index === this.#index) {
      this.#silenceDeadline = Math.min(this.#silenceDeadline, performance.now() + timeoutMs);
    }
  }

  recordResponse(index: number): void {
    const endpoint = this.#endpoints[index];
    if (endpoint) {
      [endpoint.isSilent, endpoint.hasResponded, endpoint.respondedAt] = [false, true, performance.now()];
    }
    if (index === this.#index) {
      [this.#silenceDeadline, this.#isConfirmed] = [Infinity, true];
    }
  }

  /** Moves on from an endpoint that could not answer, once however many calls failed on it, unless the others are silent. */
  leaveEndpoint(index: number): void {
    if (index === this.#index) {
      this.selectEndpoint(this.#listAlternatives(index)[0] ?? index);
    }
  }

  /** Leaves an impaired or stalled endpoint for a random one, because the next one would get all of its clients. */
  avoidEndpoint(index: number): void {
    if (index === this.#index) {
      this.#avoided ??= { index, until: performance.now() + AVOIDANCE_DURATION_MS };
      this.selectEndpoint(this.#drawAlternative(index) ?? index);
    }
  }

  /** Returns another index than the given one, if possible of an endpoint that is not silent. fraction is its position among those. */
  drawOtherIndex(index: number, fraction = Math.random()): number {
    const count = this.#endpoints.length;
    return this.#drawAlternative(index, fraction) ?? (index + 1 + Math.floor(fraction * (count - 1))) % count;
  }

  /** Returns the indexes of the endpoints that have responded lately, and probes the others. */
  listRespondingIndexes(): number[] {
    const now = performance.now();
    const indexes: number[] = [];
    for (const endpoint of this.#endpoints) {
      if (now - (endpoint.respondedAt ?? -Infinity) < MAX_RESPONSE_AGE_MS) {
        indexes.push(endpoint.index);
      } else {
        this.#probeEndpoint(endpoint).catch(() => {});
      }
    }
    return indexes;
  }

  selectEndpoint(index: number): void {
    // An endpoint that stays selected may have failed after its last response.
    [this.#index, this.#silenceDeadline, this.#isConfirmed] = [index, Infinity, false];
    for (const endpoint of this.#endpoints.filter(({ isSilent }) => isSilent)) {
      this.#probeEndpoint(endpoint).catch(() => {});
    }
    if (this.#endpoints.length > 1 && !this.#isConfirming) {
      void this.#confirmSelection();
    }
  }

  #drawAlternative(index: number, fraction = Math.random()): number | undefined {
    const alternatives = this.#listAlternatives(index);
    return alternatives[Math.floor(fraction * alternatives.length)];
  }

  /** Returns the indexes of the other endpoints that are not silent, starting after the given one. */
  #listAlternatives(index: number): number[] {
    const others = [...this.#endpoints.slice(index + 1), ...this.#endpoints.slice(0, index)];
    return others.filter(({ isSilent }) => !isSilent).map((endpoint) => endpoint.index);
  }

  #probeEndpoint(endpoint: Endpoint): Promise<unknown> {
    const now = performance.now();
    if (!endpoint.probe || now - endpoint.probe.startedAt >= MIN_PROBE_INTERVAL_MS) {
      endpoint.hasResponded = false;
      endpoint.probe = { startedAt: now, response: this.sendProbe(endpoint.index) };
    }
    return endpoint.probe.response;
  }

  /** Finds all silent endpoints at once if the selected one does not respond, because a cell's or a zone's fail together. */
  async #confirmSelection(): Promise<void> {
    this.#isConfirming = true;
    await sleep(PROBE_DELAY_MS);
    const silent = this.#isConfirmed ? [] : await this.#findSilentEndpoints();
    this.#isConfirming = false;
    if (this.#endpoints[this.#index]?.isSilent) {
      this.selectEndpoint(this.drawOtherIndex(this.#index));
    }
    for (const { index } of silent) {
      this.onSilence(index);
    }
  }

  /** Updates isSilent. If no endpoint responds, the fault may be the client's, and none counts as silent. */
  async #findSilentEndpoints(): Promise<Endpoint[]> {
    const startedAt = performance.now();
    const hasResponse = await Promise.any(this.#endpoints.map((endpoint) => this.#probeEndpoint(endpoint))).then(
      () => true,
      () => false,
    );
    if (hasResponse) {
      const marginMs = PROBE_MARGIN_MS + HANDSHAKE_ROUND_TRIP_COUNT * (performance.now() - startedAt);
      let timer: ReturnType<typeof setInterval> | undefined;
      await new Promise<void>((resolve) => {
        timer = setSilenceInterval(resolve, marginMs);
      });
      clearInterval(timer);
    }
    for (const endpoint of this.#endpoints) {
      endpoint.isSilent = hasResponse && !endpoint.hasResponded;
    }
    return this.#endpoints.filter(({ isSilent }) => isSilent);
  }
}
