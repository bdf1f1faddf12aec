# K32: after a clock step back, a shard's time stood still

- **Found by** a model reading the journal, and reproduced in the simulator: the shard's time advanced by 0 s in 10 s.
- **Cause.** A shard's time is the maximum of its entries' cell times, so no timer fired until the clocks had caught up: no auction closed, a region kept its
  share of a drop, and a broadcast to a silent region stayed `pending`.
- **Fix.** A leader whose shard is ahead of the cell's time logs a time that advances at half speed. Apply is unchanged, so this needs no cluster version.
- **Rejected.** Ending each delay by itself, as `drop.EndDelays` does: every new timer would need the same.
- **Cost.** The clocks take twice as long to catch up, and meanwhile every delay lasts twice as long: a broadcast to a silent region is confirmed after 10 s instead of 5.
- **Test.** `TestTimersRunAfterCellClockStepsBack`.
