# windows-1: the same values paid twice if the earlier write completed during the confirmation

**Found by** a model testing the console's fixes, on real processes. It is a regression of the fix of libraries-1, and in no release.

**Symptom.** Window B listed window A's new drop, or additional compensation, as in flight, and the operator submitted the same values in B. A's response arrived while B's dialog was open.
B used a new key, so there were two drops, or the player was paid twice.

**Cause.** Since libraries-1 a window refreshes its storage after a dialog, and only then looked for the open write. A had removed it by then. The dialog blocks the page, so the operator could not see that.

**Fix.** `executeConfirmedWrite` also reads the open write before the dialog, and reuses its key if none is stored afterwards. The node then replays the result. A record that is stored after the dialog
has priority, because overwriting it would lose the key of a write in flight. A setting uses only the refreshed storage, because it must execute now. The cancellation of a listing had the same mistake.

**Limit.** A write that is both submitted and completed during another window's dialog was never in flight for that window. The two confirmations are two writes, as in the releases.

**Cost.** None.

**Test.** The browser tests "... reuses the key of a write that completes during its confirmation", for three forms. "A confirmation keeps the key of a later write with the same values" and
"a dismissed confirmation does not restore a write that has completed" check that the earlier record is used in no other case.
