# moves4-8: a move took its shard's listings out of the searches

- **Found by** a tester, a model.
- **How it showed.** Searches had `missing_regions` for about 10 s, until the destination had the state.
- **Cause.** Feed routes followed the placement, which changes at the start of a move.
- **Fix.** In its own region, a node takes a shard's feed from the cell of its presumed leader.
- **Tests.** `TestFeedFollowsAMovingShardsLeader` failed without the fix.
- **Cost.** Four checks a second of the region's leaders.
