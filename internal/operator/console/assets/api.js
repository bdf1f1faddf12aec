// The console's server passes each request, with the operator's token, to a node.

const TOKEN_STORAGE_KEY = "sunreach-token";
const MAX_WRITE_ATTEMPT_COUNT = 4;
const RETRY_DELAY_MS = 500;

export class AuthorizationError extends Error {}

export function getToken() {
  return sessionStorage.getItem(TOKEN_STORAGE_KEY);
}

export function setToken(token) {
  if (token === null) {
    sessionStorage.removeItem(TOKEN_STORAGE_KEY);
  } else {
    sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
  }
}

/** Sends body, or a GET without one. */
export async function callApi(path, body) {
  const response = await fetch(`api/${path}`, {
    method: body === undefined ? "GET" : "POST",
    headers: { Authorization: `Bearer ${getToken()}`, "Content-Type": "application/json" },
    body: JSON.stringify(body),
  });
  if (!response.ok) {
    const message = (await response.text()).trim();
    throw response.status === 401 || response.status === 403 ? new AuthorizationError(message) : new Error(message);
  }
  return response.json();
}

// One timestamp per region, in base 36. Searches send it, so that they show this tab's own writes.
const observedTimestamps = [];

function observeConsistencyToken(token = "") {
  for (const [region, timestamp] of token.split(".").entries()) {
    observedTimestamps[region] = Math.max(observedTimestamps[region] ?? 0, Number.parseInt(timestamp || "0", 36));
  }
}

export function getConsistencyToken() {
  return observedTimestamps.map((timestamp) => timestamp.toString(36)).join(".");
}

function formatError(error) {
  return `${error.code}: ${error.message}`;
}

export function getHomeRegion(player = "") {
  return player.split(":")[0];
}

/** Executes a ReadRequest, on a node of region if that is given. */
export async function executeRead(request, region = "") {
  const response = await callApi(`read?region=${encodeURIComponent(region)}`, request);
  if (response.error) {
    throw new Error(formatError(response.error));
  }
  return response;
}

// The keys of writes whose outcome is not final. Submitting the same request
// again reuses its key, so that it cannot take effect twice.
const undecidedKeys = new Map();

/** Executes a WriteRequest, and retries it with the same key until its outcome is final. */
export async function executeWrite(request) {
  const identity = JSON.stringify(request);
  const key = undecidedKeys.get(identity) ?? `console-${crypto.randomUUID()}`;
  undecidedKeys.set(identity, key);
  const path = `write?region=${encodeURIComponent(getHomeRegion(request.player))}`;
  for (let attempt = 1; ; attempt++) {
    const response = await callApi(path, { ...request, idempotency_key: key });
    if (["OUTCOME_OK", "OUTCOME_REJECTED", "OUTCOME_ERROR"].includes(response.outcome)) {
      undecidedKeys.delete(identity);
      observeConsistencyToken(response.consistency_token);
      if (response.error) {
        throw new Error(formatError(response.error));
      }
      return response;
    }
    if (attempt === MAX_WRITE_ATTEMPT_COUNT) {
      const detail = response.error ? formatError(response.error) : "pending";
      throw new Error(`No final result yet (${detail}). Submit again to retry with the same key.`);
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
  }
}
