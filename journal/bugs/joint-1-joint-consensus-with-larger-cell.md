# joint-1: a shard in joint consensus with a larger cell could not be restored

**Found by** a model reading the restore's code.

**Cause.** A status merged the two sets of voters, so five survivors of eight passed for a quorum although the other set was gone.

**Fix.** A status names both sets, and a quorum needs a majority of each.

The simulator found a second cause: any survivor's membership counted, so a follower that had not applied the joint one made the command return the shard to a source without a quorum.
Now only the replica that has applied the most counts. If the joint entry is applied after the command's topology, a repetition restores the shard.

**Tests.** `TestShardInJointConsensusWithALargerCellIsRestored`, `TestPlanMovesTrustsTheLatestMembership`, and the joint cases of `TestCellIsRestoredAfterItsLossDuringAMove`.

**Cost.** Two fields of a replica's status. A node of the previous binary omits them, and is judged as before.
