// The writes whose result the operator has not seen. Each is stored before it is
// sent, so that it outlives a reload or a closed tab, and other tabs see it.
// A record is { subject, decider, key, request, description, startedAt, submissionId, sentRequests, notAfter, earlierWrites, isDecided }.
// notAfter is the latest deadline of an attempt with key. earlierWrites has the subject's replaced records that have
// another key and may still execute. They keep a record stored after its own result, which sets isDecided. A record that has
// not chosen its decider yet sets it too, and isProvisional. expiredKeys names the earlierWrites that have expired by the decider's clock.

const CHANGE_EVENT = "open-writes-change";
const POLL_INTERVAL_MS = 10;
let storagePrefix;
let defaultRegion;
let pendingRefreshCount = 0;

export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** Waits until this tab's copy of localStorage has the changes that other tabs made during a confirmAction dialog. */
export async function waitForStorage() {
  while (pendingRefreshCount > 0) {
    await sleep(POLL_INTERVAL_MS);
  }
}

/**
 * Is confirm, followed by waitForStorage. A tab applies other tabs' changes of localStorage in tasks, which do not run
 * during the dialog. The response to a request to the browser process is queued after those tasks.
 */
export async function confirmAction(message) {
  const isConfirmed = confirm(message);
  pendingRefreshCount++;
  await navigator.locks.query().finally(() => pendingRefreshCount--);
  await waitForStorage(); // Another dialog may have opened during the request.
  return isConfirmed;
}

/** Selects the world whose writes the other functions see. */
export function selectWorld({ epoch, regions }) {
  storagePrefix = `sunreach-write:${epoch}:`;
  defaultRegion = regions[0];
}

/** Returns the region that has the key of a switch or a drop's control that is sent with decider, which may be undefined. */
export function getKeyRegion(decider) {
  return decider?.region ?? defaultRegion;
}

export function describeEarlierWrites(earlierWrites) {
  return earlierWrites.map(({ description, decider }) => `"${description}" may still execute in ${getKeyRegion(decider)}.`).join(" ");
}

export function findOpenWrite(subject) {
  return JSON.parse(localStorage.getItem(storagePrefix + subject));
}

export function listOpenWrites() {
  const names = Object.keys(localStorage).filter((name) => name.startsWith(storagePrefix));
  return names.map((name) => JSON.parse(localStorage.getItem(name))).sort((first, second) => first.startedAt - second.startedAt);
}

export function saveOpenWrite(record) {
  localStorage.setItem(storagePrefix + record.subject, JSON.stringify(record));
  dispatchEvent(new Event(CHANGE_EVENT));
}

export function removeOpenWrite(subject) {
  localStorage.removeItem(storagePrefix + subject);
  dispatchEvent(new Event(CHANGE_EVENT));
}

/** Calls listener after each change, in this tab or another. */
export function watchOpenWrites(listener) {
  addEventListener(CHANGE_EVENT, listener);
  addEventListener("storage", listener);
}
