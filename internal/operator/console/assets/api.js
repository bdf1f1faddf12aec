// The console's server passes each request, with the operator's token, to the nodes.

const TOKEN_STORAGE_KEY = "sunreach-token";
// It exceeds the server's own timeouts.
const REQUEST_TIMEOUT_MS = 100_000;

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

function readTokenClaims() {
  try {
    return JSON.parse(atob(getToken().split(".")[1].replaceAll("-", "+").replaceAll("_", "/"))) ?? {};
  } catch {
    return {}; // The nodes validate the token.
  }
}

/** Throws if there is no token, or it may not send request. Its tab must not change the stored writes, which another tab may be sending. */
export function checkWritePermission(request) {
  if (getToken() === null) {
    throw new Error("Nothing was sent, because this tab is signed out. Sign in, and submit it again.");
  }
  const { role, scope } = readTokenClaims();
  if (role === "read_only") {
    throw new Error("permission_denied: a token with role=read_only may not write");
  }
  if (scope && !scope.split(" ").some((operation) => operation in request)) {
    throw new Error(`permission_denied: a token with scope="${scope}" may not send this write`);
  }
}

/** Sends body, or a GET without one. */
export async function callApi(path, body) {
  if (/[^ -~]/.test(getToken())) {
    throw new AuthorizationError("it has a character that no token has; it may have been shortened for display");
  }
  const response = await fetch(`api/${path}`, {
    method: body === undefined ? "GET" : "POST",
    headers: { Authorization: `Bearer ${getToken()}`, "Content-Type": "application/json" },
    body: JSON.stringify(body),
    cache: "no-store", // Otherwise Chromium holds a GET behind an unanswered one with the same URL.
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (!response.ok) {
    const message = (await response.text()).trim();
    const error = response.status === 401 || response.status === 403 ? new AuthorizationError(message) : new Error(message);
    throw Object.assign(error, { status: response.status });
  }
  return response.json();
}

// One timestamp per region, in base 36. Searches send it, so that they show this tab's own writes.
const observedTimestamps = [];

export function observeConsistencyToken(token = "") {
  for (const [region, timestamp] of token.split(".").entries()) {
    observedTimestamps[region] = Math.max(observedTimestamps[region] ?? 0, Number.parseInt(timestamp || "0", 36));
  }
}

export function getConsistencyToken() {
  return observedTimestamps.map((timestamp) => timestamp.toString(36)).join(".");
}

export function formatError(error) {
  return error.code ? `${error.code}: ${error.message}` : error.message;
}

export function getHomeRegion(player = "") {
  return player.split(":")[0];
}

/** Executes a ReadRequest, on a node of region if one answers. The response gains answeringRegion, which is empty if it is unknown. */
export async function executeRead(request, region = "") {
  const { response, region: answeringRegion } = await callApi(`read?region=${encodeURIComponent(region)}`, request);
  if (response.error) {
    throw Object.assign(new Error(formatError(response.error)), { detail: response.error });
  }
  return { ...response, answeringRegion };
}

/**
 * Is executeRead for a query of all regions. getPage(response) has missing_regions. If there are any, it asks through
 * each of them too, and returns the response for which getScore(page) is highest, and then the fewest regions are missing.
 */
export async function executeWorldRead(request, getPage, getScore = () => 0) {
  const first = await executeRead(request);
  const listMissingRegions = (response) => getPage(response).missing_regions ?? [];
  const others = await Promise.all(listMissingRegions(first).map((region) => executeRead(request, region).catch(() => first)));
  const compareResponses = (left, right) =>
    getScore(getPage(right)) - getScore(getPage(left)) || listMissingRegions(left).length - listMissingRegions(right).length;
  return [first, ...others].sort(compareResponses)[0];
}
