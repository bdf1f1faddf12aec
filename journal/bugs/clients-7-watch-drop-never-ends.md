# clients-7: Go `WatchDrop` did not end for a closed drop

**Found by.** A model testing the clients.

**How it showed.** The iterator yielded `closed` and kept polling.

**Cause.** Only a draw's `closed` counted as final.

**Fix.** A closed drop is final once it has no waiter, open auction or stale bucket, any of which can still add a sale.

**Tests.** `TestWatchOfAClosedDropEndsWithItsLastSale`; `watch_drop_never_ends.mjs`.
