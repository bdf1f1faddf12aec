# draws-1, draws-2: a drop that arrived late with its reschedule lost its auction or its entry window

**Found by** a model testing draws, with `draws-1.py` and `draws-2.py`.

**Symptom.** A region missed a drop's creation and its postponement. Its auction expired before the drop opened. Its players got `drop_closed` from a draw, which was decided without them.

**Cause.** The first definition opened the auction with a close in the past. For a draw it gave the whole duration, which the second definition reset to the schedule.

**Fix**, from version 3. A shard that gets a drop late asks the regions for its state before it closes an auction, as after downtime. A reschedule does not shorten a window that has opened on the shard.
A pause that arrives together with a postponement no longer closes the auction under the old schedule; only the test world showed that.

**Cost.** Such an auction closes one round trip later, or 10 s later if a region does not answer.

**Tests.** `TestLateDropWithPostponementKeepsItsAuction`, `TestLateDrawWithRescheduleKeepsItsWholeWindow` and `TestPauseAfterMissedPostponementDoesNotCloseAuction`. Both scripts pass.
