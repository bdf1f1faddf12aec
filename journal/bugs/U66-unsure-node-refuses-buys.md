# U66: a node that is unsure of the time refused every `buy_drop`

- **Found by** a model reading the documents.
- **Symptom.** Beside one dead node and one clock that was 450 ms slow, a buy 8 s after the opening got `unavailable`.
- **Cause.** The receiving node dates a buy, and the dates rank the buyers. A node whose [interval](../clocks.md) is over 100 ms wide has no date that is accurate enough.
- **Fix.** From cluster version 5 it sends its lower bound, marked as such. That proves that the buy arrived after the opening. The bucket ranks it by its own arrival, behind every request that it has.
- **Rejected.** The lower bound as the rank lets a slow node's buyers pass earlier ones. The upper bound can be an hour late, and any later buyer would displace that waiter. No date at all lets a buy from before the opening win through a slow path.
- **Tests.** `TestUnsureNodeSellsADropThatHasCertainlyOpened`, `TestBuyWithALowerBoundCountsFromItsArrivalAtTheBucket`, `TestBuyIsDatedOnlyByAConfirmedTime`.
- **Cost.** Such a buyer loses its path's delay to the buyers of other nodes. A buy is still refused while the opening is within the interval.
