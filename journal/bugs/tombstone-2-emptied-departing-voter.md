# tombstone-2: a departing voter on an empty disk was shown as ready

- **Found by** a model that researched the deletion of replicas.
- **How it showed.** `status` listed it as up with no replica, which permitted the next disk fault.
- **Cause.** Readiness covered only the replicas that a node had, and it created only those of its placement.
- **Fix.** A shard without a replica is unconfirmed until its leader answers. The leader invites a departing voter, which is rebuilt. See [the design](../deleted-replicas.md).
- **Tests.** `TestDepartingNodeIsRebuiltAndPromotedUntilItsSuccessorVotes` failed before.
- **Cost.** A departing node may be rebuilt beside its successor.
