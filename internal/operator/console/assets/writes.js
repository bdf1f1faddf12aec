// Stores a write's key, has the console's server execute it, and reports the result. The server has the protocol between regions.

import { callApi, checkWritePermission, formatError, observeConsistencyToken } from "./api.js";
import { confirmAction, showNotification } from "./feedback.js";
import { getSetting, getSubject, listOpenWrites, updateOpenWrites, watchOpenWrites } from "./open_writes.js";
import { refreshResources } from "./resource.js";

const FINAL_OUTCOMES = ["OUTCOME_OK", "OUTCOME_REJECTED"];
// A 401 is not among them: it may answer a copy that the browser has resent by itself.
const INVALID_REQUEST_STATUSES = [400, 403];

const selectSubject = (writes, subject) => writes.filter((write) => write.subject === subject);
const createReplacementError = (description) => new Error(`A later action or retry has replaced this one: ${description}.`);

/** Stores the write with key as the latest one, and returns it. */
function storeWrite(state, key, request, description, earlierSendCount = 0) {
  const sendCount = (state.writes.find((write) => write.key === key)?.sendCount ?? earlierSendCount) + 1;
  const write = { key, subject: getSubject(request), request, description, startedAt: Date.now(), sendCount };
  state.writes = [...state.writes.filter((other) => other.key !== key), write];
  return write;
}

/** Reuses the key of an open write with the same values, or else earlierKey, so that the write takes effect once. */
function storeOneTimeWrite(request, description, earlierKey) {
  return updateOpenWrites((state) => {
    const key = selectSubject(state.writes, getSubject(request))[0]?.key ?? earlierKey;
    return { write: storeWrite(state, key ?? `console-${crypto.randomUUID()}`, request, description, key ? 1 : 0), earlierWrites: [] };
  });
}

/**
 * Gets a key that follows those of the setting's open writes. Of two concurrent submissions, either the later one
 * has the key of the earlier one among its earlierWrites, or the earlier one sends nothing.
 */
async function storeSetting(request, description, retriedKey) {
  const [subject, submissionId] = [getSubject(request), crypto.randomUUID()];
  const earlierWrites = await updateOpenWrites(({ writes, submissions }) => {
    if (retriedKey && selectSubject(writes, subject).at(-1)?.key !== retriedKey) {
      throw createReplacementError(description);
    }
    submissions[subject] = submissionId;
    return selectSubject(writes, subject);
  });
  const key = await callApi("key", { request, key: retriedKey, earlier_keys: earlierWrites.map((write) => write.key) });
  return updateOpenWrites((state) => {
    if (state.submissions[subject] !== submissionId) {
      throw createReplacementError(description);
    }
    delete state.submissions[subject];
    return { write: storeWrite(state, key, request, description), earlierWrites: earlierWrites.filter((write) => write.key !== key) };
  });
}

function sendWrite({ request, key }, earlierWrites) {
  return callApi("write", { request, key, earlier_keys: earlierWrites.map((write) => write.key) }).catch((error) => ({
    response: {
      outcome: INVALID_REQUEST_STATUSES.includes(error.status) ? "OUTCOME_ERROR" : "OUTCOME_UNKNOWN",
      error: { message: error.message },
    },
  }));
}

/** Removes the writes that result settles from state. Returns { isFinal, isLatest, undecidedWrites }. */
function settleWrites(state, write, earlierWrites, { response, undecided_regions: undecidedRegions = {} }) {
  const isLatest = selectSubject(state.writes, write.subject).at(-1)?.key === write.key;
  // An error speaks only for its own attempt, unless it says that the key is used.
  const isOnlyAttempt = state.writes.find(({ key }) => key === write.key)?.sendCount === 1;
  const isFinalError = response.outcome === "OUTCOME_ERROR" && (isOnlyAttempt || response.error.code === "key_conflict");
  const isFinal = isFinalError || FINAL_OUTCOMES.includes(response.outcome);
  // A failed action replaces no earlier one.
  const coveredWrites = response.outcome === "OUTCOME_OK" ? [...earlierWrites, write] : [write];
  const undecidedWrites = coveredWrites
    .map((other) => ({ ...other, regions: undecidedRegions[other.key] }))
    .filter(({ regions }) => regions);
  // The write stays while an earlier one may undo it, so that the operator can retry it.
  const settledWrites = coveredWrites.filter((other) => (other === write ? undecidedWrites.length === 0 : !undecidedRegions[other.key]));
  state.writes = state.writes.filter(({ key }) => !isFinal || !settledWrites.some((other) => other.key === key));
  return { isFinal, isLatest, undecidedWrites };
}

/**
 * Executes a WriteRequest, and throws unless it succeeds. Returns its response with warning and undecidedWrites.
 * earlierKey is that of the open write that this one retries.
 */
export async function executeWrite(request, description = Object.keys(request).join(" "), earlierKey = undefined) {
  checkWritePermission(request);
  const isSetting = Boolean(getSetting(request));
  const { write, earlierWrites } = await (isSetting ? storeSetting : storeOneTimeWrite)(request, description, earlierKey);
  const result = await sendWrite(write, earlierWrites);
  const { response, warning } = result;
  observeConsistencyToken(response.consistency_token);
  const { isFinal, isLatest, undecidedWrites } = await updateOpenWrites((state) => settleWrites(state, write, earlierWrites, result));
  refreshResources();
  if (isSetting && !isLatest) {
    throw createReplacementError(description);
  }
  if (!isFinal && !isLatest) {
    throw new Error(`A retry has its result, or it was forgotten: ${description}. Submitting it again would repeat it.`);
  }
  if (!isFinal) {
    const detail = response.error ? formatError(response.error) : "pending";
    throw new Error(`No final result yet (${detail}). The write may take effect; retry it from the list at the top.`);
  }
  if (response.error) {
    throw new Error([formatError(response.error), warning].filter(Boolean).join(". "));
  }
  return { ...response, warning, undecidedWrites };
}

/** Is executeWrite, and shows the result. It is done only if it is in force in every region, and no earlier write can undo it. */
export async function executeAndReport(request, description, earlierKey = undefined) {
  const { warning, undecidedWrites } = await executeWrite(request, description, earlierKey);
  if (undecidedWrites.length > 0) {
    const risks = undecidedWrites.map((write) => `"${write.description}" may still execute in ${write.regions.join(", ")}.`);
    showNotification("warning", `Not final: ${description}. ${risks.join(" ")} Retry from the list at the top. ${warning ?? ""}`);
  } else if (warning) {
    showNotification("warning", `${description}: ${warning}`);
  } else {
    showNotification("ok", `Done: ${description}.`);
  }
}

/** Is executeAndReport after a confirmation. A write with the same values that is open at any time during that lends its key. */
export async function confirmWrite(description, request) {
  checkWritePermission(request);
  let earlierKey;
  const observeWrites = (writes) => {
    earlierKey = getSetting(request) ? undefined : (selectSubject(writes, getSubject(request))[0]?.key ?? earlierKey);
  };
  const stopWatching = watchOpenWrites(observeWrites);
  observeWrites(await listOpenWrites());
  if (await confirmAction(`${description}?`).finally(stopWatching)) {
    await executeAndReport(request, description, earlierKey);
  }
}

/** Drops the key of an open write after a confirmation, unless the write was sent again during that. */
export async function forgetWrite({ key, request, description, sendCount }) {
  checkWritePermission(request);
  if (
    await confirmAction(`Forget "${description}"? It may have taken effect, or still do so, and submitting it again would then repeat it.`)
  ) {
    await updateOpenWrites((state) => {
      if (state.writes.some((write) => write.key === key && write.sendCount !== sendCount)) {
        throw new Error(`Nothing was forgotten, because "${description}" was sent again during the confirmation.`);
      }
      state.writes = state.writes.filter((write) => write.key !== key);
    });
  }
}
