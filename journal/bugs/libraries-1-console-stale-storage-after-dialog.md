# libraries-1: a confirmation dialog made a console window overwrite another window's key

**Found by** a model testing the console, on real processes. Release 7db0073 has it too.

**Symptom.** Window A stored and sent "Enable trading" while window B's dialog for "Disable trading" was open. B used a new key and showed "Done". A's delayed write then enabled trading.

**Cause.** Chromium keeps a copy of `localStorage` in each renderer process and updates it in tasks, which do not run during `confirm()`. B read the storage in the dialog's own task,
so it saw the state from when the dialog opened. An action that was already running in B could do the same.

**Fix.** Every dialog goes through `confirmAction`, which then makes one request to the browser process. The response is queued after the updates. Until it arrives, neither the confirmed
action nor a running one reads the storage. One request was not enough; see [windows-3](windows-3-console-partial-storage-refresh.md).

**Limit.** That order is observed in Chromium; no standard specifies it. `localStorage` has no transactions either, so two windows that store a record within its propagation delay can still
overwrite each other. IndexedDB would exclude both, but every read would become asynchronous, and the records of released consoles would need a migration.

**Cost.** One round trip to the browser process after each dialog.

**Test.** The browser tests "a switch reuses the key that another window has stored during its confirmation" and "a running switch is superseded by another window during an unrelated confirmation".
