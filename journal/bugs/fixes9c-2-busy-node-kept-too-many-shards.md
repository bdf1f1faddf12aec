# A busy node kept more than its share of the shards

- **Found by** a tester, a model, before the release.
- **How it showed.** Beside peers whose hosts withheld 10% to 19%, a busy node led four of six shards for all 18 s.
- **Cause.** A node on a slower host yields all of its shards in one tick, before the receiver can report that it is full. The exclusion of [fixes9c-1](fixes9c-1-slow-node-kept-its-shards.md) then prevented the return of the excess.
- **Fix.** That of fixes9c-1. One test, `isPeerStarved`, now decides both whether a busy node accepts every shard and whether it keeps an excess.
  With scarce CPU time it returns the excess to any host that is not starved. With spare CPU time it still leads for slower hosts, [as real machines needed](../slow-nodes.md#leaders-on-the-fastest-hosts).
- **Rejected by reasoning.** Yielding one shard in 100 ms: it would prolong the start of every episode, which sets the worst second.
- **Tests.** `TestBusyNodeWithScarceCPUTimeReturnsItsExcessToSlowerHosts` fails without the fix. `TestBusyNodeWithSpareCPUTimeReturnsNoExcessToASlowerHost` guards the other case.
- **Cost.** The excess still arrives, and takes one more handover per shard to leave.
