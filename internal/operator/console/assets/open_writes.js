// The writes whose result the operator has not seen. Each is stored before it is
// sent, so that it outlives a reload or a closed tab, and other tabs see it.
// A record is { subject, key, request, description, startedAt, submissionId, sentRequests }.

const CHANGE_EVENT = "open-writes-change";
let storagePrefix;

/** Selects the world whose writes the other functions see. */
export function selectWorld(epoch) {
  storagePrefix = `sunreach-write:${epoch}:`;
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
