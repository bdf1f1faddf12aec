# moves4-1: a gateway that had lost a leader of its own cell was kept

- **Found by** a tester, a model.
- **How it showed.** Reads of that shard through the gateway failed, and transfers waited for the heal.
- **Cause.** Only a request's origin could bypass an unresponsive leader.
- **Fix.** Any node on the path searches for a bypass, and so does a sender whose gateway fails for a shard. See [the design](../route-discovery.md).
- **Tests.** `TestEveryReachableShardServesAfterLinksOfALeaderAreLost` failed without the fix.
- **Cost.** Up to about ten empty reads per shard every 300 ms, only while a node has traffic and no route. The first request waits for a probe's round trip.
