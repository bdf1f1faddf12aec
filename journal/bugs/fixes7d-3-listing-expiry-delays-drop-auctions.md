# fixes7d-3: a mass expiry of listings delays a drop's auctions (open)

- **Found by** a tester, a model, on real processes.
- **Symptom.** While 500,000 listings of a shard expired, the winners of a drop's auctions got their copies 16 s after the close, instead of 0.2 s.
- **Cause.** The fix for limits4-2 gave each class of timer its own rate, but all listings share one heap of deadlines.
- **Fix.** None yet. Auctions with a bid need a heap and a class of their own, merged with the other before cluster version 5.
- **Test.** `TestMassExpiryOfListingsDelaysNoAuction`, an expected failure.
