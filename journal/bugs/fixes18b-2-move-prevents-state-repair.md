# fixes18b-2: during a move, nothing repaired the source's live state

- **Found by** a tester, a model, on real processes. It is outside the fault model.
- **How it showed.** During `drain-cell`, two nodes of the source restarted with damaged live state, and the third lacked 10 acknowledged mints. No salvage started, nor the archive's repair.
  `status` advised an `override`, which lost the mints although both logs were in `salvage-1`.
- **Cause.** The salvage, the archive's repair and `status` all started from the empty group that replaces a discarded replica. A node outside the placement gets one only from a leader's invitation.
  The salvage also asked only peers in the placement. A departing node had the same defects, both as the damaged node and as the intact one.
- **Fix.**
  - A shard with a salvaged log and no group is rebuilt without a group, until a leader invites the node or confirms its absence. Only the discarded replica itself is installed, with its ID, votes and entries, and it passes the quarantine like an old disk.
  - The node's tombstone must be before both the log's first entry and the rebuilt membership. The first check avoids the work, and the second also orders the lives of a restored shard.
  - The salvage asks every member's node that the topology still has.
  - `status` counts a voter's or demoted node that has a salvage copy and no replica as salvaging, in every cluster version.
- **Rejected on paper.** An empty group for each salvaged log. Its new ID would appear in reports, a leader could add it, and it would change the node's readiness and the deletion of salvage copies. All of those are rules of [deleted replicas](../deleted-replicas.md).
- **Test.** `TestDiscardedMajorityOutsideThePlacementIsSalvaged`, `TestSalvageCopyOfADeletedReplicaIsNotInstalled`, `TestNoOverrideIsAdvisedWhileVotersWithoutAReplicaHaveSalvageCopies`.
  The first version of the test with a departing node passed without the fix, because the two other nodes were a majority. The tester's script recovers all 10 mints after 5.6 s, and after 10.3 s from the archive.
- **Cost.** A node with salvage copies reads their logs once per start, in the background. A member that has no state delays an attempt by four timeouts.
- **Limits.** The repair needs tombstones, and so cluster version 5. By reasoning, a node whose damage also destroys its tombstone can reinstall a deleted replica from an earlier copy.
  That is an old disk on a node that is not ready, which the quarantine covers.
