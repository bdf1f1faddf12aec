# fixes7d-3: a mass expiry of listings delayed a drop's auctions

- **Found by** a tester, a model, on real processes.
- **Symptom.** While 500,000 listings of a shard expired, the winners of a drop's auctions got their copies 16 s after the close, instead of 0.2 s.
- **Cause.** The fix for limits4-2 gave each class of timer its own rate, but all listings shared one heap of deadlines.
- **Fix.** There are three heaps: a drop's auctions, other auctions with a bid, and the rest. From version 5 each has its own timer and rate. The heap follows from a listing's stored fields, so a checkpoint gives the same order as the log. Version 4 has one timer for the earliest of the three, which is its old order, so the upgrade moves no listing.
- **Rejected.** One heap for all that players wait for: a mass of auctions with bids would still delay a drop.
- **Test.** `TestMassExpiryOfListingsDelaysNoAuction`.
