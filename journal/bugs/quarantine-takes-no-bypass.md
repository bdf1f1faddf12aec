# quarantine-takes-no-bypass: a cell that restarted with one lost link elected no leader

- **Found by** a developer, a model, who added restarts to the simulator's random partial partitions.
- **How it showed.** After a restart of all nodes, 88 of 200 worlds had no leader for 20 s.
- **Cause.** A restarted replica stays in quarantine until every other member has reported, and replication frames went only directly. Both ends of a lost link waited for the heal, an override or a demotion.
- **Fix.** A blocked replica whose peer has been silent for 400 ms also probes it through a third node, which forwards the whole frame. So the handshake that fences an earlier run stays between the two ends, and the relay is one more path with delay and loss, which the model checker already permits. The receiver refuses a source that is not in its topology.
- **Rejected on paper.** Passing on the third node's own copy of the report: the reporter would not have fenced the earlier run. Relaying Raft too: a leader must see a lost link as silence, to hand over or demote.
- **Tests.** `TestCellThatRestartsWithOneLostLinkElectsALeader` and `TestRestartedCellElectsALeaderAcrossLostLinks` failed before. `TestEarlierRunOfPeerIsFencedByARelayedHandshake`, `TestRelayedReportSetsTheFloorOfAnOldDisk` and `TestRemovedNodeIsNotHeardThroughARelay` check the safety. The random partial partitions now restart such cells, and require a leader.
- **Cost.** One frame each 100 ms for each silent node while a replica is blocked. It needs cluster version 5. Two nodes without a common neighbor still wait.
