// The console's server passes each request, with the operator's token, to a node.

import { findOpenWrite, removeOpenWrite, saveOpenWrite } from "./open_writes.js";

const TOKEN_STORAGE_KEY = "sunreach-token";
const MAX_WRITE_ATTEMPT_COUNT = 4;
const RETRY_DELAY_MS = 500;
const WRITE_TIMEOUT_MS = 10_000;
// A 401 is not among them: it may answer a copy that the browser has resent by itself.
const INVALID_REQUEST_STATUSES = [400, 403];

export class AuthorizationError extends Error {}
class UndecidedError extends Error {}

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
export async function callApi(path, body, signal) {
  if (/[^ -~]/.test(getToken())) {
    throw new AuthorizationError("it has a character that no token has; it may have been shortened for display");
  }
  const response = await fetch(`api/${path}`, {
    method: body === undefined ? "GET" : "POST",
    headers: { Authorization: `Bearer ${getToken()}`, "Content-Type": "application/json" },
    body: JSON.stringify(body),
    signal,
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

function observeConsistencyToken(token = "") {
  for (const [region, timestamp] of token.split(".").entries()) {
    observedTimestamps[region] = Math.max(observedTimestamps[region] ?? 0, Number.parseInt(timestamp || "0", 36));
  }
}

export function getConsistencyToken() {
  return observedTimestamps.map((timestamp) => timestamp.toString(36)).join(".");
}

function formatError(error) {
  return error.code ? `${error.code}: ${error.message}` : error.message;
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

/** Returns the state that request sets, which a later write can set otherwise, or undefined. */
function getSetting({ player, freeze_player: freeze, set_switch: change, control_drop: control }) {
  if (freeze) {
    return `freeze ${player.toLowerCase().replace(/:0+(?=\d)/, ":")}`;
  }
  if (change) {
    return `switch ${change.feature} ${change.reason ?? ""}`;
  }
  return control && `drop ${BigInt(control.drop_id)}`;
}

function isIrreversible(request) {
  return ["DROP_ACTION_CLOSE", "DROP_ACTION_CANCEL"].includes(request.control_drop?.action);
}

/** Returns the regions that can decide request now, if any region may. That of an open write comes first, because it has the key. */
async function listDeciders({ set_switch: change, control_drop: control }, earlier) {
  const isDecidedAnywhere = change || (control && control.action !== "DROP_ACTION_RESCHEDULE");
  const deciders = isDecidedAnywhere ? ((await callApi(`deciders?drop_id=${control?.drop_id ?? ""}`)) ?? []) : [];
  const isEarlier = (decider) => Number(decider.region === earlier?.decider?.region);
  return deciders.sort((left, right) => isEarlier(right) - isEarlier(left));
}

/** Throws if a later submission, of any tab, has taken over the record of a setting. */
function checkNotSuperseded(record) {
  if (getSetting(record.request) && findOpenWrite(record.subject)?.submissionId !== record.submissionId) {
    throw new Error(`A later action has replaced this one: ${record.description}.`);
  }
}

/** Stores record, and sends its request until the response is final for its key, or says that the request is invalid. */
async function sendRecord(record) {
  const { decider, key } = record;
  const request = decider ? { ...record.request, player: decider.player } : record.request;
  const path = `write?region=${encodeURIComponent(getHomeRegion(request.player))}`;
  saveOpenWrite(record);
  for (let attempt = 1; ; attempt++) {
    const response = await callApi(path, { ...request, idempotency_key: key }, AbortSignal.timeout(WRITE_TIMEOUT_MS)).catch((error) => ({
      outcome: INVALID_REQUEST_STATUSES.includes(error.status) ? "OUTCOME_ERROR" : "OUTCOME_UNKNOWN",
      error: { message: error.message },
    }));
    checkNotSuperseded(record);
    observeConsistencyToken(response.consistency_token);
    // An error speaks only for its own attempt, unless it says that the key is used.
    const isFirstUse = attempt === 1 && record.sentRequests.length === 1;
    const isFinalError = response.outcome === "OUTCOME_ERROR" && (isFirstUse || response.error.code === "key_conflict");
    if (isFinalError || ["OUTCOME_OK", "OUTCOME_REJECTED"].includes(response.outcome)) {
      return response;
    }
    if (attempt === MAX_WRITE_ATTEMPT_COUNT || response.outcome === "OUTCOME_ERROR") {
      const detail = response.error ? formatError(response.error) : "pending";
      throw new UndecidedError(`No final result yet (${detail}). The write may take effect; retry it from the list at the top.`);
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    checkNotSuperseded(record);
  }
}

/**
 * Executes a WriteRequest. It reuses the key of an open write with the same request, so that it takes effect once.
 *
 * A setting reuses the key of any open write of that setting, so that the older one cannot arrive after it. If that key
 * turns out to be used, its result says nothing about the present, and the setting is sent again under a new key.
 *
 * A write that any region can decide is repeated in each region that has not confirmed it and that the console reaches.
 */
export async function executeWrite(request, description = Object.keys(request).join(" ")) {
  const [identity, setting] = [JSON.stringify(request), getSetting(request)];
  const earlier = findOpenWrite(setting ?? identity);
  const deciders = await listDeciders(request, earlier);
  const createRecord = (earlier, decider = deciders[0]) => ({
    decider,
    subject: setting ?? identity,
    key: earlier?.key ?? `console-${crypto.randomUUID()}`,
    request,
    description,
    startedAt: Date.now(),
    submissionId: crypto.randomUUID(),
    sentRequests: [...(earlier?.sentRequests ?? []), identity],
  });
  let response = await sendRecord(createRecord(earlier));
  const mayBeReplay = earlier?.sentRequests.includes(identity) && !isIrreversible(request);
  if (setting && (mayBeReplay || response.error?.code === "key_conflict")) {
    response = await sendRecord(createRecord());
  }
  // One region's drop_closed says nothing of the others, which may still be selling.
  const isStopped = ({ error }) => error?.code === "drop_closed" && request.control_drop?.action !== "DROP_ACTION_RESUME";
  for (const decider of deciders.slice(1)) {
    if (isStopped(response)) {
      response = await sendRecord(createRecord(undefined, decider));
    } else if (response.unconfirmed_regions?.includes(decider.region)) {
      const repeated = await sendRecord(createRecord(undefined, decider)).catch((error) => {
        if (!(error instanceof UndecidedError)) {
          throw error;
        }
      });
      if (!repeated) {
        return response; // The region stays unconfirmed, and the repetition stays in flight.
      }
      const isUnconfirmed = (region) =>
        repeated.error ? !isStopped(repeated) || region !== decider.region : repeated.unconfirmed_regions?.includes(region);
      if (!isRepetitionLate(response.confirmation_deadline, repeated)) {
        response.unconfirmed_regions = response.unconfirmed_regions.filter(isUnconfirmed);
      }
    }
  }
  removeOpenWrite(setting ?? identity);
  if (response.error) {
    throw new Error(formatError(response.error));
  }
  return response;
}

/** Reports whether repeated may have taken effect after deadline. A response with the same deadline confirms only regions that have met it. */
function isRepetitionLate(deadline, repeated) {
  const decidedAt = Number(repeated.timestamp) - Number(repeated.timestamp_lead ?? 0);
  return Number(deadline) > 0 && repeated.confirmation_deadline !== deadline && decidedAt >= Number(deadline);
}
