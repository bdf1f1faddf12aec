# U66: a node that is unsure of the time refuses every `buy_drop`

- **Found by** a model reading the documents. **Open.** `TestUnsureNodeSellsADropThatHasCertainlyOpened` is the expected failure: beside one dead node and one clock that is 450 ms slow, a buy 8 s after the opening gets `unavailable`.
- **Cause.** The receiving node dates a buy, and the dates rank the buyers. A node whose [interval](../clocks.md) is over 100 ms wide has no date that is accurate enough, and does not know how long ago the drop opened.
- **Not tried.** Dating such a buy by the interval's upper bound, once the lower one has passed the opening. That buyer would lose ties to the buyers of other nodes, and the command would need both bounds.
