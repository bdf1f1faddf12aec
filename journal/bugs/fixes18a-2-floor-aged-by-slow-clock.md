# fixes18a-2: a floor outlasts its auction if the bidder's timestamps are slow

- **Found by** a tester, a model, that checked the fix of [U36](U36-sold-auction-bid-too-low.md). With one region's clocks 0.9 s ahead and a cut, the other answered `bid_too_low` for 0.7 s after a removal or a sale.
- **Cause.** The bidder's shard counted the auction's promise to stay open in its timestamps. Those run at half speed while they are ahead of their cell, and stand still while such a cell is down.
- **Fix.** The shard counts half of the promised duration, and the auction promises up to 2 s, so a floor still lasts 1 s in a healthy world.
  A gap in the shard's log expires every floor, and a request from before the gap brings none.
- **Tests.** `TestFloorExpiresBeforeTheAuctionEndsWhileTimestampsRunAtHalfSpeed`, `TestFloorDoesNotOutlastAGapInWhichTimestampsHaveStopped`, `TestFloorLastsLongerThanTwoRoundTrips`.
- **Rejected**, by reasoning. Half of 1 s: a floor must last from its request until the next one's settlement, which is two round trips, or 600 ms.
  Counting in cell time, or halving only while the timestamp is ahead of that: both run at half speed after a step back.
- **Cost.** A deferred removal takes 2 s instead of 1 s, so the default `wait_ms` ends with `pending`. By calculation, low bids begin to wait for a round trip 1.5 to 2.5 round trips before the close, instead of 0.5.
- **Still open.** A forward step of the auction's own cell that is too short for a gap counts as open time, so the close comes earlier than promised. A close has only half of the remaining time as slack. A removal has 1 s, which slow timestamps use up: a second tester saw 0.25 s of wrong answers with both (fixes19b-2).
  A margin of 1 s in the promise would cover one such step, and make all low bids of each auction's last 1.5 s wait, in a healthy world too. Taking the step out of the open time needs the leader's monotonic time in each entry.
  Neither was built. `TestFloorDoesNotOutlastASaleThatAClockStepHasAdvanced` is the expected failure.
