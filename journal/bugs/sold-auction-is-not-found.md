# A sold auction was `listing_not_found` permanently

**Found by** a model testing the visibility of drops, on real processes.

**Symptom.** An unannounced drop was closed while a region was cut off. A player there bid, and later paid and got the copy, but nobody could read the auction.

**Cause.** A regression of [hiding a drop again](missed-control-leaves-drop-announced.md), which ignored bids. After a close or a cancellation the drop stays hidden.

**Fix.** A read by ID returns a hidden auction whose history has a bid or a sale. Searches and new bids still do not find it.

**Failed attempt.** Checking for a nonempty history exposed every hidden auction, because each history has a `created` event.

**Cost.** Anyone with the ID can read such an auction. Its read still asked the creator, so it was [refused during a cut from it](hidden-auction-is-unreadable-during-cut.md).
A read of a hidden auction that has ended now includes one lookup in the archive, which [revealed it](followup-5-hidden-auction-read-time.md).

**Test.** `TestHiddenAuctionWithBidStaysReadable`. `TestLateBidOnHiddenAuctionOfCreatorLeavesRejectionsFinal` was meant to check that the lookups at the creator are unaffected, but [they were affected](bids-on-hidden-auction-stay-unavailable.md).
