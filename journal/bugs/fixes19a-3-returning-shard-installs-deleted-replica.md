# fixes19a-3: a shard that moved back reinstalled deleted replicas (open without a tombstone)

- **Found by** a tester, a model, on real processes.
- **How it showed.** A drained cell kept its salvage copies. The shard began to move back while its source was down, all three nodes installed their deleted replicas, and `status` advised an `override`.
- **Cause.** `AdmitRebuiltState` checked the tombstone only without a group, and a destination has an empty one.
  By reading, 1e535b4d did not cause this: no rebuild checked a tombstone before it. It made the tester's setup possible, by repairing a move's source.
- **Fix.** The tombstone is checked for every rebuilt state. A refusal ends that shard's rebuild for the run, so the archive is not replayed repeatedly.
- **Test.** `TestReturningShardDoesNotInstallADeletedReplica`.
- **Cost.** One lookup for each rebuilt state.
- **Open.** Before cluster version 5, a deletion writes no tombstone, so the node cannot tell a deleted replica from a discarded one. `TestReplicaDeletedInVersion4IsNotInstalled` is expected to fail.
  Rejected on paper: a tombstone in version 4 changes a released format, and refusing every rebuild without one ends the archive's repair in that version.
- **It needs no damage** (fixes21a-2). In version 4, another tester restarted three undamaged nodes during a move back and an outage of the archive, and they installed their deleted replicas. c57a456f does not.
  `isDeletedReplica` is false once the shard is placed on the node again, so the remaining log is copied. The shard recovered with all writes when its source returned.
- **A kept copy also keeps `REBUILDING`** in `corrupt-N` until finalization (fixes21a-3), because the same condition guards `FinishRebuild`.
