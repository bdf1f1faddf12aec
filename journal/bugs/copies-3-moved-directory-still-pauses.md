# Moving corrupt-N away did not resume the rebuild (copies-3)

**Found by** a model testing the repair of nearly full disks, on three real nodes. It damaged a manifest with 100 of 600 MiB free, and moved `corrupt-1` while the node ran.

**Symptom.** The replicas stayed in `copying_history` until a restart.

**Cause.** Commit 08726b1 paused on a flag that only the node's own deletion cleared.

**Fix.** That commit is reverted. **Cost:** [a node that keeps a copy could fill its disk](kept-copy-fills-the-disk.md) again, until a pause at a much lower threshold.

**Test.** The flag is gone. `TestHistoryRepairOnNearlyFullDiskWaitsForLeaderOfDiscardedReplica` again requires a repair to finish on a nearly full disk with the copy kept, and fails with 08726b1. The reproduction was ready before the move, in one run.
