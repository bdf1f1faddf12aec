# After an earlier override, one flipped bit stalled the repair of a nearly full node (copies-1)

**Found by** a model testing the repair of nearly full disks, on three real nodes. After an `override`, it flipped one bit in the table with a shard's checkpoint metadata, with 140 of 600 MiB free.

**Symptom.** The replica stayed in `copying_history` until space was freed. 9712491 was ready in 0.9 s.

**Cause.** Unreadable metadata counted as term 0, so the earlier `override` seemed to follow the copy, which then stayed. Commit 08726b1 copied no history beside a copy on a nearly full disk.

**Fix.** That commit is reverted. **Cost:** [a node that keeps a copy could fill its disk](kept-copy-fills-the-disk.md) again, until a pause at a much lower threshold.
The node also reads the metadata from within a gap, where an intact table can have an earlier version. Its term is a lower bound, so no copy from before an `override` passes.

**Second fix.** If no version from after the `override` was readable, nothing dated the copy. The last entry of the same generation in the copy's log now does. The log's own term would not:
a replica can learn a later term and still hold dropped entries. If the log is unreadable too, the copy stays, because ignoring an unknown term would delete entries that an `override` dropped.

**Tests.** `TestCopyWithDamagedMetadataIsVerifiableOnlyAfterTheOverride` fails without the lower bound, and had the second case as an expected failure.
`TestHistoryRepairOnNearlyFullDiskWaitsForLeaderOfDiscardedReplica` again requires a repair to finish on a nearly full disk with the copy kept, and fails with 08726b1. The reproduction was ready after 1.0 s, in one run.

Before the second fix, with only 6 to 12 MiB free and stores of 32 to 67 MiB, the node deleted its copy early and became ready in 12 of 18 runs. In the other 6 it exited with `no space left on device` and kept the copy.
Two of those ran a build that logged the copy's terms, and both had 0 for the damaged shard. 9712491 was ready in 3 of 3.
