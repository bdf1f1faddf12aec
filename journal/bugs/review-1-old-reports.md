# review-1: `replace-node` decided on reports that were 5 s old

**Found by.** A model reviewing leads.

**How it showed.** A node was killed while the command waited for a hung one, which it then removed (`replace_node_uses_old_reports.py`).

**Cause.** The reports of the answering nodes aged during the silent node's timeout.

**Fix.** If a round takes over 1 s, the nodes that answered are asked again, for at most 1 s. A failure after that is like one after the command, and leaves an intact disk
to [continue from](K1-lost-majority.md).

**Cost.** One more round of status requests.

**Tests.** `TestFreshStatusOmitsReplicasOfNodeThatFailsWhileAnotherIsSilent`.

## A leaderless shard of another cell

A model running the simulator on a later commit found a second hole in the check. It ignored a leaderless shard that named the node nowhere, although the next leader
may commit a pending promotion of that node. Every shard of the region needs a leader (`TestNodeRemovalIsJudgedByMembership`).
