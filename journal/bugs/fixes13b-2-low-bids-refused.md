# fixes13b-2: low bids on a hot auction with a buyout price took minutes, or failed

- **Found by** a tester, a model. It was a regression of the fix of [U36](U36-sold-auction-bid-too-low.md), and in no release.
- **Cause.** No fact shows that such an auction is open, so a shard forwarded 64 low bids per round trip and refused the others, which the clients retried.
- **Fix.** `bid_too_low` is right if the auction was open at some moment of the call. So a low bid becomes a pending request without funds or a message, and takes the answer to the next request that its shard sends without amounts.
  A shard sends one per 25 ms of a rush, and one when the last has returned and bids still wait. These bids count neither towards the limit on undecided requests, so they displace no valid bid, nor towards a drop's limit per player.
- **Tests.** `TestRushOfLowBidsOnAnAuctionThatMayHaveEndedIsNotRefused`, `TestSharedRequestAnswersNoBidThatFollowsIt`, `TestFloorOfASoldAuctionRejectsNoBid`.
- **Cost.** One round trip and up to 25 ms, a hold on the bidder's shard, and 40 messages a second per shard. Beyond 32,768 waiting bids on one auction a shard answers `overloaded`.

One run each, with a round trip of 250 ms and two shards in the bidders' region. The first two rows are the tester's.

| Design | Bids/s | p50 | p99 | Results |
| --- | --- | --- | --- | --- |
| The last release: any floor rejects | 8,000 | 11 ms | 287 ms | All `bid_too_low`, also after a sale |
| 64 forwarded at a time | 8,000 | 52 s | 129 s | 8% `overloaded` or `unknown` |
| Shared requests | 2,000 | 283 ms | 304 ms | All `bid_too_low` |
| Shared requests | 8,000 | 289 ms | 314 ms | All `bid_too_low` |

Not built: only one shared request in flight, which takes up to two round trips; forwarding every low bid, which sends the whole rush to one shard and displaces valid bids.
