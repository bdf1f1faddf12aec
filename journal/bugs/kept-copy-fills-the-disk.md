# A node that had to keep a copy filled its disk and exited

**Found by** a model rerunning [the early deletion's bug](early-deletion-trusts-unread-peer.md) on three real nodes, after its fix.

**Symptom.** No peer could read all history, so the node kept `salvage-1` or `corrupt-1`. It exited with `no space left on device` after 11 s, and its copy could then supply no peer.

**Cause.** [Copying waited for space](repairs-1-history-fills-the-disk-without-a-leader.md) only while an empty replica had no leader.

**Fix.** A node requests no history while its disk is nearly full and it has a copy that the repair may delete. It still accepts snapshots and answers its peers, also from a salvage copy.
Once a peer is complete, the early deletion frees the space.

**Cost.** If no peer becomes complete, the repair waits until the operator adds space, even if it would have fitted in the reserve. `status` reports that disk.

**Tests.** `TestNearlyFullDiskSuppliesItsCopyAndStoresNoHistory` fails without the fix. `TestHistoryRepairOnNearlyFullDiskWaitsForLeaderOfDiscardedReplica` now deletes its copy after the confirmation, as a node does.
In the reproduction the node stayed up with either directory.
