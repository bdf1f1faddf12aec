# fixes18a-1: `bid_too_low` after a drop's auction has been read as cancelled

Open.

- **Found by** a tester, a model, that checked the fix of [U36](U36-sold-auction-bid-too-low.md). Low bids in another region got `bid_too_low` for the one-way delay of 0.12 s, and for up to 0.8 s during a cut. No value moves.
- **Cause.** `CancelDropAuction` ends an auction at once, although that has promised other shards to stay open. A shard that has the cancellation answers `drop_closed` before it reads a floor, so only those that lack it are wrong.
- **Tried.** Passing the cancellation through the queue of deferred removals. Every cancellation then answered `ok` while its auctions read as open and their bids were held, for 2 s more, and five tests of package `drop` failed, among them `TestDropControls`.
  In two of them the world never became idle, which was not explained. So it replaced a rare wrong code by a usual stale read after an acknowledged write.
- **Left to try.** Each shard could also defer its acknowledgement until its auctions have ended. That adds 2 s to each cancellation, and changes when a region counts as unconfirmed.
- **Rejected.** No promise from a drop's auction: those are the hottest, and each low bid would take a round trip.
- **Test.** `TestFloorDoesNotOutlastTheAuctionOfACancelledDrop` is the expected failure.
