# A nearly full cell did not repair disjoint damage (copies-4)

**Found by** a model testing the repair of nearly full disks, on three real nodes. It flipped a different bit of each node's blob files, with 140 of 600 MiB free on each.

**Symptom.** No node became ready, and `status` advised restoring a backup. 9712491 was ready within 10 s.

**Cause.** With commit 08726b1 each node requested no history until a peer was complete, so none became complete.

**Fix.** That commit is reverted. **Cost:** [a node that keeps a copy could fill its disk](kept-copy-fills-the-disk.md) again, until a pause at a much lower threshold.

**Test.** `TestNearlyFullCellRepairsDisjointDamage` fails with 08726b1. The reproduction was ready within 10 s, in one run.
