# tombstone-1: an override discarded those writes after the replaced node was removed

- **Found by** a model that researched the deletion of replicas.
- **How it showed.** As core4-6, but a removed node reports no tombstone.
- **Cause.** The override needed only a majority of the placement.
- **Fix.** It awaits every node of the cells with a known member, and a majority of each other cell of the region. `status` names the missing nodes. See [the design](../deleted-replicas.md).
- **Tests.** `TestOverrideAwaitsTheSuccessorOfADeletedReplica` failed before.
- **Cost.** All successors must run before an override, and so must most nodes of each other cell of the region.
