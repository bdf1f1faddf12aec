// The console's server passes each request, with the operator's token, to a node.

import { confirmAction, findOpenWrite, getKeyRegion, removeOpenWrite, saveOpenWrite, sleep, waitForStorage } from "./open_writes.js";

const TOKEN_STORAGE_KEY = "sunreach-token";
const MAX_WRITE_ATTEMPT_COUNT = 4;
const RETRY_DELAY_MS = 500;
const WRITE_TIMEOUT_MS = 10_000;
// The margin is for the difference between the clocks of a region's nodes.
const EXPIRY_MARGIN_MS = 2000;
const MAX_EXPIRY_DELAY_MS = 15_000;
// It exceeds the server's requestTimeout, so a record that is provisional for longer has probably lost its tab.
const PROVISIONAL_TIMEOUT_MS = 35_000;
const NO_DEADLINE = Number.MAX_SAFE_INTEGER;
const FINAL_OUTCOMES = ["OUTCOME_OK", "OUTCOME_REJECTED"];
// The refusals of a region that lacks a drop, while the creator's region is unreachable or its shard has no leader.
const UNKNOWN_DROP_CODES = ["region_unreachable", "unavailable"];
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

function readTokenRole() {
  try {
    return JSON.parse(atob(getToken().split(".")[1].replaceAll("-", "+").replaceAll("_", "/"))).role;
  } catch {
    return undefined; // The nodes validate the token.
  }
}

/** Throws if the token is read-only. Its tab must not change the stored writes, which another tab may be sending. */
export function checkWritePermission() {
  if (readTokenRole() === "read_only") {
    throw new Error("permission_denied: a token with role=read_only may not write");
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
    cache: "no-store", // Otherwise Chromium holds a GET behind an unanswered one with the same URL.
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

/** Is executeRead for get_price_history. Returns { history, answeringRegion }; answeringRegion is empty if it is unknown. */
export async function readPrices(query, region) {
  const { response, region: answeringRegion } = await callApi(`prices?region=${encodeURIComponent(region)}`, { get_price_history: query });
  if (response.error) {
    throw new Error(formatError(response.error));
  }
  return { history: response.price_history, answeringRegion };
}

/** Removes the leading zeros of the account, which a node ignores. A region's name is case-sensitive. */
function normalizePlayer(player) {
  return player?.replace(/:0+(?=\d)/, ":");
}

/** Reports whether sent, an element of a record's sentRequests, has the same payload for a node as request. */
function hasSamePayload(sent, request) {
  const encodePayload = ({ player, ...operation }) => JSON.stringify([normalizePlayer(player), operation]);
  return encodePayload(JSON.parse(sent)) === encodePayload(request);
}

/** Returns the state that request sets, which a later write can set otherwise, or undefined. */
function getSetting({ player, freeze_player: freeze, set_switch: change, control_drop: control }) {
  if (freeze) {
    return `freeze ${normalizePlayer(player)}`;
  }
  if (change) {
    return `switch ${change.feature} ${change.reason ?? ""}`;
  }
  return control && `drop ${BigInt(control.drop_id)}`;
}

function isIrreversible(request) {
  return ["DROP_ACTION_CLOSE", "DROP_ACTION_CANCEL"].includes(request.control_drop?.action);
}

/** Returns the regions that can decide request now, if any region may. */
async function listDeciders({ set_switch: change, control_drop: control }) {
  const isDecidedAnywhere = change || (control && control.action !== "DROP_ACTION_RESCHEDULE");
  return isDecidedAnywhere ? ((await callApi(`deciders?drop_id=${control?.drop_id ?? ""}`)) ?? []) : [];
}

/** Reports whether request loses to a write of its setting with a later timestamp, so that not_after can fence it. */
function isOrderedByTimestamp({ set_switch: change, control_drop: control }) {
  return Boolean(change) || ["DROP_ACTION_PAUSE", "DROP_ACTION_RESUME"].includes(control?.action);
}

/** Returns the writes of a stored record, which may be null, that have no result. An older release stored no notAfter. */
function listUndecidedWrites(record) {
  if (!record) {
    return [];
  }
  const { earlierWrites = [], isDecided, ...write } = record;
  return isDecided ? earlierWrites : [...earlierWrites, { notAfter: NO_DEADLINE, ...write }];
}

/** Returns a function that estimates the timestamp of region, or undefined if that is unknown or the world lacks not_after. */
async function fetchClock(region) {
  const path = `clock?region=${encodeURIComponent(region)}`;
  const timestamp = await callApi(path, undefined, AbortSignal.timeout(WRITE_TIMEOUT_MS)).catch(() => 0);
  const observedAt = performance.now();
  return timestamp ? () => timestamp + Math.floor((performance.now() - observedAt) * 1000) : undefined;
}

/**
 * Waits until the clock of region is past the notAfter of record.earlierWrites, and sets record.expiredKeys. It omits
 * those that would take more than maxDelayMs. Returns the last successful result of fetchClock, or undefined.
 */
async function waitForExpiry(record, region, maxDelayMs) {
  let estimateTimestamp;
  for (let remainingMs = maxDelayMs; ;) {
    // Only a new reading proves an expiry, because timestamps advance at half speed after fast clocks are corrected.
    const latestEstimate = await fetchClock(region);
    if (!latestEstimate) {
      return estimateTimestamp;
    }
    estimateTimestamp = latestEstimate;
    const timestamp = estimateTimestamp();
    const getDelayMs = ({ notAfter }) => (notAfter - timestamp) / 1000 + EXPIRY_MARGIN_MS;
    record.expiredKeys = record.earlierWrites.filter((write) => getDelayMs(write) <= 0).map(({ key }) => key);
    const delaysMs = record.earlierWrites.map(getDelayMs).filter((delayMs) => delayMs > 0 && delayMs <= remainingMs);
    if (delaysMs.length === 0) {
      return estimateTimestamp;
    }
    const delayMs = Math.min(Math.max(...delaysMs, RETRY_DELAY_MS), remainingMs);
    await sleep(delayMs);
    remainingMs -= delayMs;
  }
}

/**
 * Throws if a later submission, of any tab, has taken over the record of a setting. It resolves in the task of that check.
 * It first waits while the takeover is provisional, because a submission that cannot list its deciders restores the record.
 */
async function checkNotSuperseded(record) {
  for (;;) {
    await waitForStorage();
    const stored = findOpenWrite(record.subject);
    if (!getSetting(record.request) || stored?.submissionId === record.submissionId) {
      return;
    }
    if (!stored?.isProvisional || Date.now() - stored.startedAt > PROVISIONAL_TIMEOUT_MS) {
      throw new Error(`A later action has replaced this one: ${record.description}.`);
    }
    await sleep(RETRY_DELAY_MS);
  }
}

/** Takes over the record of setting before it calls listDeciders, so that a later submission supersedes this one during that call. */
async function listDecidersForSetting(setting, request, description) {
  const previous = findOpenWrite(setting);
  const submission = { subject: setting, request, description, startedAt: Date.now(), submissionId: crypto.randomUUID() };
  const earlierWrites = listUndecidedWrites(previous);
  saveOpenWrite({ sentRequests: [], ...previous, ...submission, earlierWrites, isDecided: true, isProvisional: true });
  try {
    return { deciders: await listDeciders(request), submission };
  } catch (error) {
    await checkNotSuperseded(submission);
    if (previous) {
      saveOpenWrite(previous); // This submission has sent nothing, so the previous one may continue.
    } else {
      removeOpenWrite(setting);
    }
    throw error;
  }
}

/**
 * Reports whether write, whose key is used, can still change a drop. A control without not_after may be pending
 * on its way to the drop's creator. Every other setting has executed by the time that its key is used.
 */
async function mayAwaitCreator({ request, notAfter, decider, key }) {
  if (!request.control_drop || notAfter !== NO_DEADLINE) {
    return false;
  }
  const region = getKeyRegion(decider);
  const query = { get_request_status: { player: `${region}:0`, idempotency_key: key } };
  const response = await executeRead(query, region).catch(() => undefined);
  return !FINAL_OUTCOMES.includes(response?.request_status?.outcome);
}

/** Stores record, and sends its request until the response is final for its key, or says that the request is invalid. */
async function sendRecord(record, maxExpiryDelayMs = 0) {
  const { decider, key } = record;
  const request = decider ? { ...record.request, player: decider.player } : record.request;
  const path = `write?region=${encodeURIComponent(getHomeRegion(request.player))}`;
  saveOpenWrite(record);
  const estimateTimestamp =
    (request.set_switch || request.control_drop) && (await waitForExpiry(record, getKeyRegion(decider), maxExpiryDelayMs));
  for (let attempt = 1; ; attempt++) {
    await checkNotSuperseded(record);
    const notAfter = estimateTimestamp && isOrderedByTimestamp(request) ? estimateTimestamp() + WRITE_TIMEOUT_MS * 1000 : undefined;
    if (getSetting(request)) {
      record.notAfter = Math.max(record.notAfter, notAfter ?? NO_DEADLINE);
      saveOpenWrite(record);
    }
    const body = { ...request, idempotency_key: key, not_after: notAfter };
    const response = await callApi(path, body, AbortSignal.timeout(WRITE_TIMEOUT_MS)).catch((error) => ({
      outcome: INVALID_REQUEST_STATUSES.includes(error.status) ? "OUTCOME_ERROR" : "OUTCOME_UNKNOWN",
      error: { message: error.message },
    }));
    await checkNotSuperseded(record);
    observeConsistencyToken(response.consistency_token);
    // An error speaks only for its own attempt, unless it says that the key is used.
    const isFirstUse = attempt === 1 && record.sentRequests.length === 1;
    const isFinalError = response.outcome === "OUTCOME_ERROR" && (isFirstUse || response.error.code === "key_conflict");
    if (isFinalError || FINAL_OUTCOMES.includes(response.outcome)) {
      return response;
    }
    if (attempt === MAX_WRITE_ATTEMPT_COUNT || response.outcome === "OUTCOME_ERROR") {
      if (findOpenWrite(record.subject)?.key !== key) {
        throw new Error(`A retry has its result, or it was forgotten: ${record.description}. Submitting it again would repeat it.`);
      }
      const detail = response.error ? formatError(response.error) : "pending";
      const message = `No final result yet (${detail}). The write may take effect; retry it from the list at the top.`;
      throw Object.assign(new UndecidedError(message), { code: response.error?.code, outcome: response.outcome });
    }
    await sleep(RETRY_DELAY_MS);
  }
}

/**
 * Executes a WriteRequest. It reuses the key of an open write with the same request, so that it takes effect once.
 *
 * A setting reuses the key of any open write of that setting, so that the older one cannot arrive after it. If that key
 * turns out to be used, its result says nothing about the present, and the setting is sent again under a new key.
 * A key fences only in its own region, so an open write of another region must expire first. One that does not stays
 * stored, and is among the response's earlierWrites. So does a drop's control that has used the key and is still pending.
 *
 * A write that any region can decide is repeated in each region that has not confirmed it and that the console reaches.
 * remainingDeciders is for the recursive call after a region has refused the write.
 * recordBeforeDialog counts as the open write if none is stored; see executeConfirmedWrite.
 */
export async function executeWrite(request, description = Object.keys(request).join(" "), { remainingDeciders, recordBeforeDialog } = {}) {
  checkWritePermission();
  const [identity, setting] = [JSON.stringify(request), getSetting(request)];
  const storedRecord = findOpenWrite(setting ?? identity) ?? recordBeforeDialog;
  let deciders = remainingDeciders ?? [];
  if (setting && !remainingDeciders) {
    const listed = await listDecidersForSetting(setting, request, description);
    // This check and the next saveOpenWrite run in one task, because another tab could store a record meanwhile.
    await checkNotSuperseded(listed.submission);
    deciders = listed.deciders;
  }
  const undecidedWrites = listUndecidedWrites(storedRecord);
  const findUndecidedWrite = (decider) => undecidedWrites.find((write) => getKeyRegion(write.decider) === getKeyRegion(decider));
  // The region whose open write expires last comes first, because its key fences that write.
  const getDeadline = (decider) => findUndecidedWrite(decider)?.notAfter ?? -1;
  deciders.sort((left, right) => getDeadline(right) - getDeadline(left));
  const earlier = findUndecidedWrite(deciders[0]);
  let record = { earlierWrites: undecidedWrites.filter((write) => write !== earlier) };
  const createRecord = (earlier, decider = deciders[0]) => {
    record = {
      decider,
      subject: setting ?? identity,
      key: earlier?.key ?? `console-${crypto.randomUUID()}`,
      request,
      description,
      startedAt: Date.now(),
      submissionId: crypto.randomUUID(),
      sentRequests: [...(earlier?.sentRequests ?? []), identity],
      notAfter: earlier?.notAfter ?? 0,
      earlierWrites: record.earlierWrites,
    };
    return record;
  };
  let response;
  try {
    // Only an action's first write waits, because the others would wait for the action's own undecided writes.
    response = await sendRecord(createRecord(earlier), remainingDeciders ? 0 : MAX_EXPIRY_DELAY_MS);
    const mayBeReplay = earlier?.sentRequests.some((sent) => hasSamePayload(sent, request)) && !isIrreversible(request);
    const isKeyConflict = response.error?.code === "key_conflict";
    if (setting && (mayBeReplay || isKeyConflict)) {
      const isEarlierUndecided = isKeyConflict && earlier && (await mayAwaitCreator(earlier));
      await checkNotSuperseded(record);
      if (isEarlierUndecided) {
        record.earlierWrites.push(earlier);
      }
      response = await sendRecord(createRecord());
    }
  } catch (error) {
    const isPendingWithoutDeadline = error.outcome === "OUTCOME_PENDING" && record.notAfter === NO_DEADLINE;
    const isWaitingForCreator = request.control_drop && (UNKNOWN_DROP_CODES.includes(error.code) || isPendingWithoutDeadline);
    const mayUseNextRegion = error.code === "region_unreachable" || isWaitingForCreator;
    if (!mayUseNextRegion || deciders.length < 2) {
      throw error;
    }
    // This region is unreachable or may lack the drop. Its write stays stored, so it is an earlier write for the next region.
    return executeWrite(request, description, { remainingDeciders: deciders.slice(1) });
  }
  // One region's drop_closed says nothing of the others, which may still be selling.
  const isStopped = ({ error }) => error?.code === "drop_closed" && request.control_drop?.action !== "DROP_ACTION_RESUME";
  // An expiry by one region's clock orders an earlier write only before a write that this region has executed.
  // The earlier write can still take effect in its own region until that region has the executed one.
  const precedingKeys = [];
  const removeExpiredWrites = ({ error, unconfirmed_regions: regions = [] }) => {
    const keys = error ? [] : (record.expiredKeys ?? []);
    precedingKeys.push(...keys);
    record.earlierWrites = record.earlierWrites.filter(
      ({ key, decider }) => !keys.includes(key) || regions.includes(getKeyRegion(decider)),
    );
  };
  removeExpiredWrites(response);
  const results = [{ region: deciders[0]?.region, result: response }];
  const isConfirmed = (candidate) =>
    results.some(
      ({ region, result }) =>
        !isRepetitionLate(response.confirmation_deadline, result) &&
        (result.error ? isStopped(result) && candidate === region : !result.unconfirmed_regions?.includes(candidate)),
    );
  const listUnconfirmedRegions = () => (response.unconfirmed_regions ?? []).filter((region) => !isConfirmed(region));
  let undecidedError;
  for (const decider of deciders.slice(1)) {
    if (!isStopped(response) && !listUnconfirmedRegions().includes(decider.region)) {
      continue;
    }
    try {
      const result = await sendRecord(createRecord(undefined, decider));
      removeExpiredWrites(result);
      results.push({ region: decider.region, result });
      response = response.error && !result.error ? result : response;
    } catch (error) {
      if (!(error instanceof UndecidedError)) {
        throw error;
      }
      record = { ...record, earlierWrites: listUndecidedWrites(record) };
      undecidedError = error;
    }
  }
  if (response.error && undecidedWrites.length > 0 && !earlier && !undecidedError) {
    // A failed action replaces no write of another region.
    saveOpenWrite({ ...storedRecord, submissionId: record.submissionId, isProvisional: false });
  } else if (record.earlierWrites.length > 0) {
    saveOpenWrite({ ...record, isDecided: true });
  } else if (findOpenWrite(record.subject)?.key === record.key) {
    removeOpenWrite(record.subject); // A record with another key belongs to a later submission of the same values.
  }
  if (response.error) {
    throw undecidedError ?? new Error(formatError((results.find(({ result }) => !isStopped(result))?.result ?? response).error));
  }
  // A write that cannot undo this action stays in flight, but needs no report of its own while its region is unconfirmed.
  const mayUndoAction = ({ key, sentRequests }) => !precedingKeys.includes(key) && sentRequests.some((sent) => sent !== identity);
  const regions = listUnconfirmedRegions();
  const earlierWrites = record.earlierWrites.filter((write) => mayUndoAction(write) || !regions.includes(getKeyRegion(write.decider)));
  return { ...response, unconfirmed_regions: regions, earlierWrites };
}

/**
 * Is executeWrite after a confirmation of question, and returns undefined if that is dismissed. An open write with the same
 * request may complete during the dialog, which blocks the page, so its key is read before. A setting must execute now instead.
 */
export async function executeConfirmedWrite(request, description, question = `${description}?`) {
  let recordBeforeDialog;
  const readRecord = () => {
    recordBeforeDialog = getSetting(request) ? undefined : (findOpenWrite(JSON.stringify(request)) ?? recordBeforeDialog);
  };
  readRecord(); // The write may also complete while confirmAction delays the dialog.
  return (await confirmAction(question, readRecord)) ? executeWrite(request, description, { recordBeforeDialog }) : undefined;
}

/**
 * Reports whether repeated may have taken effect after deadline. A response with the same deadline confirms only regions that have met it.
 * A success without a deadline may be from a region that has missed a postponement and announced the drop.
 */
function isRepetitionLate(deadline, repeated) {
  const decidedAt = Number(repeated.timestamp) - Number(repeated.timestamp_lead ?? 0);
  const mayBeAnnounced = !repeated.error && !Number(repeated.confirmation_deadline);
  return Number(deadline) > 0 && repeated.confirmation_deadline !== deadline && (mayBeAnnounced || decidedAt >= Number(deadline));
}
