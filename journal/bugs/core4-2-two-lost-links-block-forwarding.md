# core4-2: two nodes that had lost the leader forwarded only to each other

- **Found by** a tester, a model.
- **How it showed.** With two links of a cell of five cut, 19 of 30 writes through one node got `unavailable` until the heal.
- **Cause.** The origin took its first responsive peer, whether or not that reached the leader.
- **Fix.** A node probes its candidates, and uses the first through which the leader answers. See [the design](../route-discovery.md).
- **Tests.** `TestTwoNodesThatHaveLostTheLeaderForwardThroughAThird` and `TestEveryReachableShardServesInARandomPartialPartition` failed without the fix.
- **Cost.** Up to about ten empty reads per shard every 300 ms, only while a node has traffic and no route. The first request waits for a probe's round trip.
