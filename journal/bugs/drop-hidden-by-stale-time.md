# A shard without a recent entry hid a drop whose announcement had passed

- **Found by** a model reading the changed tests, in simulator seed 459, after it had widened the workload's cancellations of draws. It was not repeated on real processes.
- **Symptom.** Four seconds after `announces_at`, a new leader answered `listing_not_found` for the drop's auction, and showed the drop as unannounced.
- **Cause.** A read is judged by the time of the shard's last entry, and a leader can confirm a read before it has applied a new one.
- **Fix.** If the cell's time is over 500 ms past an announcement that the shard has yet to apply, a read of the drop or its auctions is `unavailable`. Apply is unchanged.
- **Cost.** Such a read is retried. `list_drops` was [fixed later](drop-listed-by-stale-time.md), and so were [the first 500 ms](drop-read-precedes-own-purchase.md).
- **Test.** `TestShardWithoutRecentEntryDoesNotHideDropThatIsDue` stalls the cell's disks. Three forms with an election passed without the fix, and were dropped.
