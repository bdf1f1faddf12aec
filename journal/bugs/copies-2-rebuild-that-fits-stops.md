# A rebuild that fitted on the disk stopped beside corrupt-N (copies-2)

**Found by** a model testing the repair of nearly full disks, on three real nodes. It flipped one bit in the manifest of a 14 MiB store, with 165 of 600 MiB free.

**Symptom.** Every replica stayed in `copying_history` with 143 MiB free. 9712491 and 7db0073 were ready in about 1 s.

**Cause.** Commit 08726b1 copied no history beside a copy on a nearly full disk, even if the node could never delete that copy.

**Fix.** That commit is reverted. **Cost:** [a node that keeps a copy could fill its disk](kept-copy-fills-the-disk.md) again, until a pause at a much lower threshold.

**Test.** `TestHistoryRepairOnNearlyFullDiskWaitsForLeaderOfDiscardedReplica` again requires a repair to finish on a nearly full disk with the copy kept, and fails with 08726b1. The reproduction was ready after 1.4 s and kept `corrupt-1`, in one run.
