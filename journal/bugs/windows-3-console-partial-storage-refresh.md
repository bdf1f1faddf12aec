# windows-3: after a dialog a console window saw only the first of another window's changes

**Found by** a model testing the console's fixes, on real processes. The fix of libraries-1 was incomplete.

**Symptom.** Window A submitted "Enable trading" while window B's dialog for "Disable trading" was open. B used a new key and showed "Done", and A's delayed write then enabled trading, in 11 of 12 rounds.

**Cause.** `confirmAction` assumed that one round trip to the browser process follows all queued updates of `localStorage`. In most runs it followed only the first. A's first change is its provisional record, which has no key.

**Fix.** `drainStorageUpdates` repeats the round trip until the storage has been unchanged for 20 round trips and 100 ms. The count is for a saturated machine, where the time may pass without a task,
and the time for an update that is still on its way. The case then failed in 0 of 12 rounds. After 1 to 200 saves during a dialog, 0 of 100 reads were stale.

**Options not taken,** by reasoning only. A revision number in a Web Lock disappears with its tab. One in IndexedDB needs transactions, which a tab with an open dialog could hold up.
A dialog element would not block the tasks at all, but it changes the interface of every confirmation.

**Limit.** `localStorage` has no barrier, so this rests on Chromium's observed scheduling, not on a standard. No other browser was tested.

**Cost.** At least 100 ms after each dialog.

**Test.** The browser test "a window has every change that another window has stored during its confirmation".
