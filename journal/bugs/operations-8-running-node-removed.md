# operations-8: replacing a running node left a cell that one failure destroyed

**Found by.** A model testing the operator's tools.

**How it showed.** One machine was lost between `replace-node` of a running node and the start of its successor. Two intact voters ran, and nothing was readable (`replace_live_node_loses_cell.py`).

**Cause.** One version of the topology both added the successor and made the peers refuse the old node.

**Fix.** A running node becomes a departing node of its cell: a peer without a placement, which leaves its shards like the source of a move. A later command removes it once
no shard has it. A silent node is still removed at once, so the certificate of a lost machine is revoked as before. Letting the nodes end a departure by themselves was
rejected on paper: the topology has one writer, and no node knows the membership of all shards.

**Cost.** A field of the topology, from cluster version 3. The command is run twice. Before finalization, or onto the same address, a running node needs
`--immediately`.

**Tests.** `TestRunningNodeVotesUntilItsSuccessorDoes`, `TestRunningNodeIsNotRemovedByDefaultBeforeVersion3`.
