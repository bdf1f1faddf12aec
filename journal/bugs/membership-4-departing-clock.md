# membership-4: the clock of a departing voter had no vote

**Found by.** A model testing the fixes of the topology commands.

**How it showed.** With one wrong clock during a replacement, restarted nodes saw a tie, and elected no leader (`membership-4.py`). The fix of operations-8 caused it.

**Cause.** The cell's clocks were those of its placement, in which the successor had yet to start.

**Fix.** A departing node has the position of a node that has not been heard from. Counting both would give a cell of three an even number of clocks.

**Cost.** None.

**Tests.** `TestClockOfDepartingNodeCountsUntilItsSuccessorStarts`.

The same tester saw a node that had just been killed count as running. Its peers reported it for under a second in our run, so the command waits that long before it concludes so.
