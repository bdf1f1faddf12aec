# K15: bidders were blocked for another time than their auction

**Found by** a model reading the journal, and reproduced in the state machine's test world.

**Symptom.** With the link from the switch's region delayed, a bidder stayed blocked while the auction's time ran in a third region. In the other direction a bidder kept bidding on a stopped auction.

**Cause.** Only the shard that decided a switch sent it, and the listing's shard did not check it.

**Fix.** From version 3 shards relay switches, like catalog updates, and the listing's shard rejects while it is blocked ([economy-8](economy-8-switch-ignored-by-deciding-shard.md)). No bidder gains time. A bidder that can
reach the auction loses at most the delay of three messages, which no protocol brings to zero.

**Cost.** About three messages per shard and switch, instead of one. **Test.** `TestBiddersAreBlockedOnlyWhileTheAuctionIs`.
