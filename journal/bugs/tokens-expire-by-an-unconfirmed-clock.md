# A started node judged tokens by its own wrong clock

- **Found by** a model testing this release's fixes to the date check.
- **How it showed.** A node whose clock was two days ahead restarted while cut off from its cell, and answered the final `unauthenticated` to valid tokens for the whole cut. Without a cut it did so 5 to 10 times after each restart.
- **Cause.** The API used the cell's time before the node had heard its cell or checked its date, when that is only the node's own clock. By the code, the same time dated player tokens and the arrival of a `buy_drop`, let a slow clock accept expired ones, and set the period of a price history.
- **Fix.** `Engine.EstimateCellTime` says whether the time is confirmed. Until it is, an expiry, the issue of a player token and a price history are `unavailable`, a buy is dated by its shard, and the time is at least the log's plus the uptime. The API starts after the first cycle.
- **Cost.** A node that restarts without a majority of its cell issues no player token and has no price history. It answers a token that has really expired with `unavailable`.
- **Limit.** If such a node's clock is also slow, it accepts a token that expired less than its log's age at the start ago. It has no better time, and refusing every token would lock out the operator who must repair the cell.
- **Tests.** `TestNodeWithoutItsCellsTimeDatesNoToken`, `TestUnconfirmedTimeContinuesFromTheLog`, `TestPriceHistoryNeedsAConfirmedTime`, `TestBuyIsDatedOnlyByAConfirmedTime`.
