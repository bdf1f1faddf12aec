// Stores the writes whose result the operator has not seen, so that they outlive a tab and other tabs see them.
// IndexedDB serializes the transactions of all tabs.
//
// The state is { writes, submissions }. A write is { key, subject, request, description, startedAt, sendCount }, and the
// oldest is first. submissions maps a setting to the ID of its latest submission, while that waits for its key.

import { createStore, get, update } from "./vendor/idb-keyval.js";

const store = createStore("sunreach", "open-writes");
const CHANNEL_NAME = "open-writes";
const channel = new BroadcastChannel(CHANNEL_NAME);
let worldEpoch;

/** Returns the state that request sets and a later write can set otherwise, or undefined. */
export function getSetting({ player, freeze_player: freeze, set_switch: change, control_drop: control }) {
  if (freeze) {
    // A node ignores the leading zeros of an account. A region's name is case-sensitive.
    return `freeze ${player.replace(/:0+(?=\d)/, ":")}`;
  }
  if (change) {
    return `switch ${change.feature} ${change.reason ?? ""}`;
  }
  const field = { DROP_ACTION_PAUSE: "pause", DROP_ACTION_RESUME: "pause", DROP_ACTION_RESCHEDULE: "opening" }[control?.action];
  return field && `drop ${BigInt(control.drop_id)} ${field}`;
}

/** Writes have one subject if they set the same setting, or else have the same values. */
export function getSubject(request) {
  return getSetting(request) ?? JSON.stringify(request);
}

export async function listOpenWrites() {
  return (await get(worldEpoch, store))?.writes ?? [];
}

/** Calls change with the state, which it may modify, in one transaction, and returns its result. If it throws, nothing is stored. */
export async function updateOpenWrites(change) {
  let result;
  let writes;
  const applyChange = (state = { writes: [], submissions: {} }) => {
    result = change(state);
    writes = state.writes;
    return state;
  };
  await update(worldEpoch, applyChange, store);
  channel.postMessage(writes);
  return result;
}

/** Calls listener with the writes after each change, in this tab or another. Returns a function that ends that. */
export function watchOpenWrites(listener) {
  const receiver = Object.assign(new BroadcastChannel(CHANNEL_NAME), { onmessage: ({ data }) => listener(data) });
  return () => receiver.close();
}

/** Moves the records that the consoles of cluster versions 2 and 3 have left in localStorage. */
async function importReleasedRecords() {
  for (const name of Object.keys(localStorage).filter((name) => name.startsWith(`sunreach-write:${worldEpoch}:`))) {
    const record = JSON.parse(localStorage.getItem(name)) ?? {};
    await updateOpenWrites(({ writes }) => {
      for (const { key, request, description, startedAt } of [...(record.earlierWrites ?? []), record]) {
        if (key && !writes.some((write) => write.key === key)) {
          writes.push({ key, subject: getSubject(request), request, description, startedAt, sendCount: 1 });
        }
      }
    });
    localStorage.removeItem(name);
  }
}

/** Selects the world whose writes the other functions see. */
export async function selectWorld(epoch) {
  if (epoch !== worldEpoch) {
    worldEpoch = epoch;
    await importReleasedRecords();
    channel.postMessage(await listOpenWrites());
  }
}
