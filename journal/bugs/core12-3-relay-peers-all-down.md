# core12-3: a node whose three relay peers were down failed every search

- **Found by** a tester, a model. With one dead node in each of three cells, or two lost failure domains in cells of five, some nodes answered no query, although other index nodes ran and `/readyz` passed.
- **Cause.** A node's three peers were fixed by the topology.
- **Fix.** While each peer is stalled or refuses connections, a node without a complete index adds the next index node, one every 200 ms. It drops them as it drops the peers of an earlier topology, once two of its own have loaded.
  Making every index node a peer was rejected: a lagging node probes each peer 25 times a second.
- **fixes14a-3.** Another tester paused a whole cell, which gives no verdict, and searches failed for 14 s until the connections did. A call to which no peer responds now counts too.
- **Tests.** `TestNodeWhosePeersAreDownRelaysToAnotherIndexNode`, `TestOnlyACallWithoutAnyResponseMarksThePeersSilent`.
- **Cost.** None while one peer runs.
- **Other fixed sets**, checked by reading. A partition's feed tries every index node. An index node's feed falls back to the cells once its sources are silent. A node reads a drop itself after its three readers.
  Watches use the same peers as searches, with their substitutes. A gateway is replaced by each node of its region in turn.
