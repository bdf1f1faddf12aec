# phases-2 and phases-3: two more reads of a drop lacked a control, unmarked

- **Found by** a model testing the fix of [reader-3](reader-3-control-of-another-shard.md), on real processes. Promise G6-1.
- **Symptoms.** Just after a node was cut off, a drop was `closed`, and that node's auctions still took bids. With one link cut, a draw showed the `closes_at` from before another region's pause and resumption.
- **Causes.** The views of the auctions' shards were read, but their phases were not compared. And a pause with its resumption leaves the phase as it was.
- **Fix.** Every view that the read has is compared, by the phase and by the timestamp of the control that set it. The auctions' shards are no longer read twice.
- **Cost.** One more field between nodes, `shard_phase_changed_at`.
- **Limit,** by reading. A draw's `closes_at` is still the creator's. It lacks an earlier, concurrent pause or a trading outage until the creator hears of it.
- **Test.** `TestGetDropIsStaleWhileAnAuctionsShardHasAnotherControl`.
