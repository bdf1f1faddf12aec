# A node's time stayed early after its clock stepped back during a delay

- **Found by** a model testing the [bounds of a node's time](time-stays-early-after-start-during-delay.md) on real processes. The second release has it too. Promises DR-10, TM-2.
- **Symptom.** A node's clock stepped back by 450 ms while its inbound links were delayed as much, and then a peer died. It answered `drop_not_open` after an opening, also after the delay.
- **Cause.** An upper bound is the own clock plus a reported lead. The step lowered all of them until the next reports, and the delayed samples did not contradict that.
- **Fix.** A step back of over 50 ms is added to the reports that arrive within a round trip and 750 ms of it.
- **Cost.** A node follows a step back of all clocks, and measures its time again, up to that much later. No format changes.
- **Limit.** The round trip is the last measured one, and at most 3 s. A report from before the step that takes longer is not corrected.
- **Test.** `TestStepBackOfOwnClockDuringDelayDoesNotMoveTime`.
