// The writes whose result the operator has not seen. Each is stored before it is
// sent, so that it outlives a reload or a closed tab, and other tabs see it.
// A record is { subject, decider, key, request, description, startedAt, submissionId, sentRequests, notAfter, earlierWrites, isDecided }.
// notAfter is the latest deadline of an attempt with key. earlierWrites has the subject's replaced records that have
// another key and may still execute. They keep a record stored after its own result, which sets isDecided. A record that has
// not chosen its decider yet sets it too, and isProvisional. expiredKeys names the earlierWrites that have expired by the decider's clock.

const CHANGE_EVENT = "open-writes-change";
const POLL_INTERVAL_MS = 10;
const MIN_STABLE_ROUND_TRIP_COUNT = 20;
const MIN_STABLE_DURATION_MS = 100;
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
 * Waits until this tab's copy of localStorage has stopped changing. A tab applies each change of another tab in its own task,
 * and a round trip to the browser process may follow only one of them. A timer would be throttled in a background tab.
 */
async function drainStorageUpdates() {
  let snapshot;
  let changedAt;
  for (let stableCount = 0; stableCount < MIN_STABLE_ROUND_TRIP_COUNT || performance.now() - changedAt < MIN_STABLE_DURATION_MS;) {
    await navigator.locks.query();
    const latestSnapshot = JSON.stringify(localStorage);
    if (latestSnapshot === snapshot) {
      stableCount++;
    } else {
      [snapshot, changedAt, stableCount] = [latestSnapshot, performance.now(), 0];
    }
  }
}

/**
 * Is confirm, followed by waitForStorage. The tasks that apply other tabs' changes of localStorage do not run during the dialog.
 * The caller must store its record in the task in which this resolves, because the next dialog can open in any later task.
 * A dialog waits for that task, and calls onOpen immediately before it opens.
 */
export async function confirmAction(message, onOpen = undefined) {
  // With waitForStorage, two callers in one task could both pass this check.
  while (pendingRefreshCount > 0) {
    await sleep(POLL_INTERVAL_MS);
  }
  onOpen?.();
  const isConfirmed = confirm(message);
  pendingRefreshCount++;
  await drainStorageUpdates().finally(() => pendingRefreshCount--);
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
