# A bidder could not read a hidden auction of its own region during a cut

**Found by** a model testing recent fixes, on real processes.

**Symptom.** A region that had missed the close of an unannounced drop accepted a bid. During a later cut from the creator, `get_listing` and `watch_listing` of that auction were `region_unreachable`.

**Cause.** The leader discarded every read of a hidden auction and asked the creator first, although [an auction with a bid](sold-auction-is-not-found.md) is readable whatever the creator answers.

**Fix.** The leader completes the read, from the archive too, and asks the creator only if it has found no listing. If the creator confirms the absence, the read keeps its response and is no longer repeated.
A hidden auction without a bid still gets the answer of an unused ID. There was no failed attempt.

**Cost.** A read of a hidden auction that has ended uses the archive also when the creator is unreachable.

**Test.** `TestHiddenAuctionWithBidIsReadableDuringCutFromCreator`.
