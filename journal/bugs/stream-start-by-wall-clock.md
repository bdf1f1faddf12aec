# One wrong clock moved the start of an event stream

- **Found by** a model checking a record of requests under clock steps. A stream that opened during a cut, on a node whose clock was an hour slow, delivered events from before its opening. With a pruned ledger it got a false `cursor_expired`. Promises HI-6 and HI-7.
  A model testing streams found the opposite case: after a clock that was 60 s fast, a cursor that resumed on another node skipped all 48 events of the cut.
- **Cause.** The start on a silent shard, and that shard's lag, were taken from the node's wall clock.
- **Fix.** Both use the cell's time, once the node has confirmed it. Without that condition, a model testing the fix saw a just-started node with a fast clock skip an event.
- **Cost.** Until then, the node refuses a new stream for a silent shard as `unavailable`.
- **Tests.** `TestWallClockOfTheNodeDoesNotMoveTheStartOfAStream` and `TestNodeWithUnconfirmedTimeDatesNoStream`.
