# limits17-4: a stream reported a restore that never happened

**Found by** a tester, a model. It is a regression of the fix of [restore4-9](restore4-9-stream-after-lost-version.md).

**How it showed.** After a lease, 70,000 claims of nothing and a mint, a stream with the lease's version in `after_versions` ended with `cursor_expired`.

**Cause.** The stream took 65,536 versions without an entry for a restore. Any number of writes can raise the version without one.

**Fix.** Such a skip counts only if the shard has had a restore after that version. Each restore leaves a gap in the ledger, which is never pruned and is in every read of it. The gap's end gives the restore's epoch,
and the epoch bounds all earlier versions (`apply.GetMaxLostVersion`). The earlier fix had wrongly assumed that the gaps do not tell the versions.

Leaving the version unchanged by an empty claim would have fixed one operation, and only from cluster version 5.

**Tests.** `TestChangesWithoutEntriesAreNoRestore`, for the backfill and the catch-up. The tests of restore4-9 are unchanged.

**Cost.** One more read of the shard in a backfill that sees such a skip.
