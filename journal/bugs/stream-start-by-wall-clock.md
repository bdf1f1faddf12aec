# One wrong clock started an event stream in the past

- **Found by** a model checking a record of requests under clock steps. A stream that opened during a cut, on a node whose clock was an hour slow, delivered events from before its opening. With a pruned ledger it got a false `cursor_expired`. Promises HI-6 and HI-7.
- **Cause.** The start on a silent shard, and that shard's lag, were taken from the node's wall clock.
- **Fix.** Both use the cell's time.
- **Cost.** None.
- **Test.** `TestWallClockOfTheNodeDoesNotMoveTheStartOfAStream`.
