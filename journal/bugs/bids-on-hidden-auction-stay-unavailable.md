# Bids on a hidden auction of the creating shard were `unavailable` permanently

**Found by** a model testing recent fixes, on real processes.

**Symptom.** A drop was closed unannounced behind a cut. Its creator, which had been paused across `announces_at`, accepted a bid from a third region before it learned of the close.
After the heal, further bids on that auction were `unavailable` in every region, also after the sale.

**Cause.** A regression of [keeping such an auction readable](sold-auction-is-not-found.md). `get_listing` was both a client's read and the question whether the creator has announced the drop.
It now returned the hidden auction, so the other shards waited for an announcement. The test of that fix did not stop the creator, and did not check that its first bid was accepted.

**Fix.** A shard that has the drop asks the creator for the drop, whose `unannounced` is the answer. Only a shard without it asks for the listing, and that ends when the definition arrives. There was no failed attempt.

**Cost.** The creator's answer for a hidden auction has the whole drop, as that for a hidden drop's ID does, so it is larger than that for an unused ID. The difference in time was not measured.

**Test.** `TestAcceptedBidOnHiddenAuctionOfCreatorLeavesRejectionsFinal`.
