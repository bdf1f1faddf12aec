# readyz-1: `/readyz` passed a node that lacked a replica of its own cell

- **Found by** a tester, a model, by reading. A developer, a model, reproduced it in the simulated cell of the replication tests.
- **How it showed.** A shard has moved into the cell, and a node then restarts without its replica, or on a disk from before the voters arrived. `/readyz` passed during the rebuild, so a rolling restart could stop the next node.
- **Cause.** `/readyz` skips shards that have voters in another cell, and judged that by the node's own disk. Every node has a tombstone for each shard of the other cells, and keeps it when the shard arrives. So one move sufficed.
- **Fix.** The newest configuration of the disk and the peers' reports decides, and the shard is skipped only once no majority of the cell can have a later one. An empty replica probes its cell for that, without a sender, so that its reports cannot later prove a voter lost. A tombstone that a leader has confirmed in this run needs no report, so the start of a move fails no check.
- **Test.** `TestOutdatedDiskReportsNoVoterInTheCellThatAShardHasLeft` failed before, with a tombstone and with a learner.
- **Cost.** Five probes a second to each peer while a move's replica is empty. A destination node that restarts while the source cell and one of its two peers are down fails `/readyz`.
