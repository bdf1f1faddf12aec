# fixes7d-3: a mass expiry of listings delayed a drop's auctions

- **Found by** a tester, a model, on real processes.
- **Symptom.** While 500,000 listings of a shard expired, the winners of a drop's auctions got their copies 16 s after the close, instead of 0.2 s.
- **Cause.** The fix for limits4-2 gave each class of timer its own rate, but all listings shared one heap of deadlines.
- **Fix.** There are three heaps: a drop's auctions, other auctions with a bid, and the rest. They share the listings' timer and rate, and from version 5 are served in that order. The heap follows from a listing's stored fields, so a checkpoint gives the same order as the log. Version 4 takes the earliest of the three, which is its old order, so the upgrade moves no listing.
- **Rejected.** One heap for all that players wait for: a mass of auctions with bids would still delay a drop.
- **Tried first.** A class of timer, and so a rate, for each heap. That doubles an entry's work in `mass-expiry`, half of whose listings have a bid. Its worst bystander p99 was 122, 154 and 168 ms, against 46, 143 and 164 ms before (scale 0.02, 8 cores of a busy machine). That decides nothing, but a priority settles no more listings per entry than before.
- **Cost.** A listing without a bid waits for all due auctions, also later ones. A mixed mass has its costlier auctions in its first entries. `mass-expiry` had a worst bystander p99 of 150, 170 and 467 ms, against 47, 119 and 352 ms without the fix. That machine had a load of 60 to 90 on 32 cores, and one baseline was 696 ms, so the runs neither show nor exclude a cost.
- **Test.** `TestMassExpiryOfListingsDelaysNoAuction`.
