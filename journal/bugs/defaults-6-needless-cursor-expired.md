# defaults-6: a lease after pruned entries ended a stream with a needless `cursor_expired`

- **Found by** a tester, a model.
- **Cause.** `acquire_lease` raises a player's version without a ledger entry. With all entries pruned, the shard could not tell whether the versions after the [stream's start](../stream-start.md) had any.
  No reader can decide it: "mint, lease, read, mint" and "mint, mint, read, lease" leave the same version and lease epoch.
- **Fix.** From version 5, a lease records the player's last entry and the version that it had. So does any other write without an entry, once that entry is pruned. A page that ends at that entry returns the bound as `max_pruned_version`.
  A player has two such pairs, so that further leases do not displace the one that a stream needs.
- **Limit.** The error remains for a version whose successor is older than the ledger's retention, if that change was no lease, or a later lease followed a new entry before the pruning. Such a start is as old as any that expires.
- **Rejected on paper.** The version of its predecessor in each entry is exact, but changes both formats and adds to every write. An entry for each lease changes every program's events.
- **Cost.** A row with 32 bytes of values for each player that has had a lease, and two comparisons in each write.
- **Test.** `TestAfterVersionDoesNotExpireForALeaseAfterPrunedEntries`, with three orders that must still expire.
