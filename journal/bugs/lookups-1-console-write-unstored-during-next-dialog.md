# lookups-1: a confirmed console write was not stored while the next dialog was open

**Found by** a model testing the console's fixes, on real processes. The fixes of libraries-1 and windows-3 caused it.

**Symptom.** A drop control's dialog opened immediately after a compensation's, because its read was answered during that one. No window listed the accepted compensation,
so another window submitted the same values under a new key, and it was paid twice. In one window, Pause and then Resume left the drop paused.

**Cause.** `confirmAction` yields for at least 100 ms between the dialog and the action's first `saveOpenWrite`. Another dialog could open in that interval and block the page.
After it, the later action stored its record first, and the earlier one superseded it.

**Fix.** `confirmAction` opens no dialog while an earlier one's storage refresh is pending. An accepted action stores its record in the task that ends the refresh, and a waiting dialog opens in a later task.
So records are stored in the order of their confirmations. `executeConfirmedWrite` looks for an open write with the same values both before that wait and when the dialog opens.

**Limit.** The write is still unstored during the refresh itself. The next dialog can delay sending it, but other windows then list it and reuse its key.

**Cost.** A dialog that directly follows another opens at least 100 ms later.

**Test.** The browser tests "a confirmed write is stored before the next dialog opens" and "the later of two consecutive confirmations decides a drop's state".
"a delayed dialog reuses the key of a write that was stored during the delay" covers the second lookup.
