# drops-5, clients-5, drops-10, drops-8: reads of a drop showed less than had happened

**Found by** models testing drops and clients, with `get_drop_omits_auction_sales.py`, `watch_drop_misses_purchase.mjs`, `list_drops_goes_backwards.py` and `draw_closes_at_omits_outage.py`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `get_drop` lacked sold auctions, without a mark | It confirmed only the buckets | It then asks the auctions' shards how many have ended, and waits for the creator or sets `stale` |
| `watch_drop` lacked the session's own purchase, without a mark | It read the creator alone | It uses the read of `get_drop`, and so does each row of `list_drops` |
| `list_drops` went from `sold_out` to no sales during a cut | Its fallback was a shard that hears of no sales | The fallback is the region's bucket, and at least what the node has shown. From version 3 a draw's outcome gives every shard its totals |
| A draw's `closes_at` lacked a trading outage | The shard adds it at its next event | The read adds it |

While the creator is unreachable, a `stale` row on one node can still be behind what another node has shown. Failing the whole list instead would take it from the operator during every outage.

**Cost.** A read of a drop with open auctions takes a second round trip, and one read of each shard that has one. A watch takes as long as `get_drop`. A node keeps a few counts for each drop that it has shown. A new field in `Drop`.

**Tests.** `TestGetDropWaitsForReportsOfAuctionedCopies`, `TestReversalStopsDropBehindCutAndWatchIsStale`, `TestListOfDropsKeepsItsCountsWhileCreatorIsUnreachable`,
`TestRegionWithoutCreatorKnowsResultOfDraw` and `TestClosingTimeOfDrawIncludesTradingOutage`.
