# defaults-6: a lease after pruned entries ends a stream with a needless `cursor_expired`

- **Found by** a tester, a model. **Open.** `TestAfterVersionDoesNotExpireForALeaseAfterPrunedEntries` is the expected failure.
- **Cause.** `acquire_lease` raises a player's version without a ledger entry. With all entries pruned, the shard cannot tell whether the versions after the [stream's start](../stream-start.md) had any.
- **Why no reader can decide it.** "Mint, lease, read, mint" and "mint, mint, read, lease" leave the same version and lease epoch, but only the first has an entry after the read. Accepting both would skip it silently.
- **Not tried.** Storing the version of the last entry in each player's record, and that of its predecessor in each entry. It changes both formats and adds to every write, to avoid an error after which the program reads the player again.
