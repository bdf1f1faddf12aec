# clients12-6: writes for a crashed cell delayed a Go client's writes for a running one

- **Found by** a tester, a model.
- **How it showed.** With 15,000 writes/s for a killed cell, the other cell's writes had a p99 of 73 to 113 s. Each request for the dead cell was held for 2 s, and a write ended `unknown`.
- **Cause.** The refusal of clients6-8 needed a lost link. A refused connection confirms a link, and so does the answer of a survivor without a majority.
- **Fix.** The router no longer reasons about links. Any failure to reach a shard's leader starts an outage (`outages.go`), any sign of a leader ends it, and the node probes meanwhile, also without traffic. After 1.5 s it refuses at once.
  Before that, a stream at half of its window refuses the calls of a shard that has been silent for 500 ms (`silent_shards.go`).
- **What failed.** The first version left the refusal to a large region's gateway. The origin took each refusal for a fault of the gateway and moved on, also into the dead cell, so writes still ended `unknown`, and once `region_unreachable`. Now the origin tracks the outage too.
- **Tests.** `TestUnavailableShardIsRefusedAtOnceAndServesOnceItIsBack` has seven mixtures of crashes, pauses and cuts, from both regions. `TestRequestsForASilentShardDoNotFillTheirStream`.
- **Cost.** Each node that has noticed an outage sends up to seven probes per shard every 300 ms, or one through a gateway. After a heal without an election, a shard behind a gateway is refused until the next probe is answered.
  A node that has had no traffic for a silent cell still holds its first requests.
