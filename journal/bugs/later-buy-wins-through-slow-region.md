# later-buy-wins-through-slow-region: through one node of a slow region, a later buy won

**Closed** by [the interval](../clocks.md#time-as-an-interval); see `TestBuysThroughSlowRegionKeepTheirOrderWithinOneRoundTrip`. The rest describes cluster version 3.

- **Found by** a model testing drop openings on real processes. Promise DR-10. The second release has the same winner, and rejects the first buy.
- **Symptom.** A region was 450 ms slow and 60 ms away. Of two buys through one of its nodes, 270 and 470 ms after the opening, the second got the only copy.
- **Cause.** [The date check](drop-not-open-through-slow-region.md) moved the first date to 210 ms after the opening. The second, 20 ms after it, needed no check.
- **Fix.** The check raises a date only into the opening's first millisecond, which keeps the order of dates that are 10 ms apart and up to 10 s early. No format changes.
  Raising all to the opening itself let the faster path win, as another model found in 5 of 5 openings.
- **Open.** The checked buy takes one more round trip. If that exceeds the bucket's 150 ms window plus the interval between the buys, the second is served before the first arrives.
- **Not tried.** A longer window would delay every sale. Holding a node's later buys until its checks end would let one slow shard delay them all. Skipping the check would let a buy from before the opening win.
- **Tests.** `TestDateCheckKeepsOrderOfBuysThroughSlowRegion` and `TestCorrectedBuyDatesKeepTheirOrder`. `TestDateCheckKeepsOrderOfBuysWithinOneRoundTrip` is the expected failure.
