# quarantine-takes-no-bypass: a cell that restarts with one lost link elects no leader

- **Found by** a developer, a model, who added restarts to the simulator's random partial partitions.
- **How it showed.** After a restart of all nodes, 88 of 200 worlds had no leader for 20 s.
- **Cause.** A restarted replica stays in quarantine until every other member has reported, and replication frames go only directly. Both ends of a lost link therefore wait for the heal, an override or a demotion.
- **Status.** Open, and no fix was tried. A third member could relay the reports, but the handshake by which a peer ignores a node's earlier run would have to hold across that relay.
- **Test.** `TestCellThatRestartsWithOneLostLinkElectsALeader` is an expected failure.
