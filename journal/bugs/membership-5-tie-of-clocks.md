# membership-5: one wrong clock defeated the recovery from a lost machine

**Found by.** A model testing membership changes on real processes (`membership-5.py`). It was a regression of the fix for core-2.

**How it showed.** Two nodes of three restarted, with clocks 1 s apart. `override` printed "released", no shard got a leader, and `status` blamed the right clock.

**Cause.** A node that hears two clocks that disagree does not lead. Only a third node ended that, a correction was held as a step, and the offset was measured from the lower clock.

**Fix.** Such a node asks the other cells for their time, and joins the clock that agrees. A clock that is corrected to the other is followed at once. `status` has the new field `clock_tied`;
it and `override`, which fails, name the difference and the remedy, and blame neither clock.

**Cost.** If no other cell answers, the cell still has no leader until a clock is corrected. The two executions in which either clock is the wrong one look the same, and TM-2 forbids a guess.
So the script, whose world has one cell, still gets `unavailable`, with the right diagnosis.

**Tests.** `TestOtherCellsBreakATieOfClocks`, `TestCorrectedClockEndsATie`, `TestSummaryNamesEachProblem`.
