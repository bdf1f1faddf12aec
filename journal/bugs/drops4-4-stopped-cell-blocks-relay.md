# drops4-4: a stopped first cell ended a region's relay of controls and switches

- **Found by** a tester, a model (`stopped_cell_blocks_relay.py`).
- **Cause.** Settings passed between regions only from shard 0 to shard 0.
- **Fix.** From version 5 each shard passes a new switch or control to every other. Apply does not know the cells, and any fixed subset of links, such as those between equal indexes, can lie wholly in stopped cells.
- **Left.** Catalog updates, and a drop's creation and announcement, still take the links of shard 0: the first are large, and the others come at the busiest moment. By reading, a relayed control also waits for a catalog update that its destination lacks.
- **Test.** `TestControlsAreRelayedWithoutTheFirstShardOfARegion`.
- **Cost.** In a world of N shards, each sends and receives N small messages per control, as many as its origin does. Not measured at full size.
