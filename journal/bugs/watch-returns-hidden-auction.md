# `watch_listing` returned an auction that was hidden again

**Found by** a model testing the visibility of drops, on real processes.

**Symptom.** A region announced and cancelled a drop during a cut, and hid it after the heal. While clients polled the auction, its watch still returned it.

**Cause.** A node caches an ended listing for as long as it has viewers.

**Fix.** It does not cache a drop's auction that ended without a highest bid.

**Cost.** Such an auction costs a read of its owner in each round of 200 ms, on each node that has viewers of it.

**Test.** `TestWatchDoesNotCacheAuctionThatCanBeHidden`.
