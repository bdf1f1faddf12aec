# fixes7e-1: a bid that exceeded the limit of pending requests still lost

- **Found by** a tester, a model, on real processes.
- **Symptom.** With 700 bidders on one shard and no fault, 521 won against 100,000 in 12 of 12 auctions.
- **Cause.** The fix for defaults-4 reported only the leader's refusals. This one is made by the state machine.
- **Fix.** From cluster version 5 that reports it too, once for each auction and entry.
- **Test.** `TestBidThatExceedsThePendingLimitKeepsItsAuctionOpen`.
