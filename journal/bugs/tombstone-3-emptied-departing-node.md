# tombstone-3: an emptied departing node ended the quarantine of an old disk

- **Found by** a model that researched the deletion of replicas.
- **How it showed.** As core4-4, after the replaced node had restarted on an empty disk.
- **Cause.** An empty disk lacks the tombstone, and was ready.
- **Fix.** After each start a node stores a confirmed tombstone before it is ready. A departing node that does not answer is a problem in `status`. See [the design](../deleted-replicas.md).
- **Tests.** `TestDeletedReplicaDoesNotEndQuarantineOfOldDisk` and `TestNodeIsNotReadyUntilALeaderWithAQuorumConfirmsItsAbsence` failed before.
- **Cost.** A restarted node serves, but `status` lists its disk as not ready while a shard of its region has no leader.
