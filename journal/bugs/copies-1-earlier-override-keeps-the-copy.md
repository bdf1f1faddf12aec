# After an earlier override, one flipped bit stalled the repair of a nearly full node (copies-1)

**Found by** a model testing the repair of nearly full disks, on three real nodes. After an `override`, it flipped one bit in the table with a shard's checkpoint metadata, with 140 of 600 MiB free.

**Symptom.** The replica stayed in `copying_history` until space was freed. 9712491 was ready in 0.9 s.

**Cause.** Unreadable metadata counted as term 0, so the earlier `override` seemed to follow the copy, which then stayed. Commit 08726b1 copied no history beside a copy on a nearly full disk.

**Fix.** That commit is reverted. **Cost:** [a node that keeps a copy can fill its disk](kept-copy-fills-the-disk.md) again.

**Test.** `TestHistoryRepairOnNearlyFullDiskWaitsForLeaderOfDiscardedReplica` again requires a repair to finish on a nearly full disk with the copy kept, and fails with 08726b1. The reproduction was ready after 1.0 s, in one run.
