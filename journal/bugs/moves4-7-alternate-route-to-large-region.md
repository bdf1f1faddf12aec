# moves4-7: a gateway dropped the messages that took an alternate route

- **Found by** a tester, a model.
- **How it showed.** Transfers from disconnected nodes reached only the gateway's own cell.
- **Cause.** Segments had no hop count, so only the node after the origin could forward one to another cell.
- **Fix.** From cluster version 5 a relayed segment has a hop count, and its acknowledgement follows the reverse path. A world that is not finalized keeps the old rule. See [the design](../route-discovery.md).
- **Tests.** `TestEveryReachableShardServesAfterLinksOfALeaderAreLost` failed without the fix.
- **Cost.** A new record, with up to nine more bytes, from a segment's third hop on.
