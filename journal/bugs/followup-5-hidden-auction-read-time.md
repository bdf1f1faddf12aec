# followup-5: a cancelled, unannounced auction took longer to read than an unused ID

- **Found by** a model trying earlier leads: 0.14 to 0.21 ms in the median of 5,000 reads, 3 of 3. Promise DR-6. The fix of [sold-auction-is-not-found](sold-auction-is-not-found.md) caused it.
- **Cause.** Only an ended auction was looked up in the archive, on another goroutine.
- **Fix.** An open hidden auction, and an unused ID of a drop's auction, make the same lookup.
- **Cost.** One point read for each such request.
- **Fixed for new drops** from cluster version 4, which [creates an auction only at the announcement](../drop-controls.md). An older drop has its auctions already.
- **Older drops.** A model testing the first fix still measured 47 to 123 µs, in 4 of 5 runs, because only the cancelled auction has a record to read and decode. An ended auction gets no bid, so a replica now remembers that the record has none, and later reads miss the same key as those of unused IDs. That left its first read after a start different.
- **The first read.** Now the first lookup of any hidden or unused ID reads the records of all such auctions on the shard, so it is equally slow for each ID. That one lookup can still show that the shard has some. Each later lookup costs a map access for each open auction of an older scheduled drop. The times were not measured again.
- **Tests.** `TestHiddenAuctionsAndUnusedIDsAllReadTheStore`, and `TestCancelledHiddenAuctionOfVersion3ReadsLikeUnusedID`, which compares the bytes of the first two reads after a start.
