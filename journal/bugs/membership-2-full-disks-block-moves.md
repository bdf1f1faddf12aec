# membership-2: no shard could be moved off nearly full disks

**Found by.** A model testing the fixes of the topology commands.

**How it showed.** `drain-cell` waited without end for the space that it would have freed (`membership-2.py`).

**Cause.** A nearly full disk is a problem in `status`, and moves and restarts wait for a region without one.

**Fix.** Those waits require space only of a move's destination.

**Cost.** None.

**Tests.** `TestOnlyTheDestinationOfAMoveNeedsDiskSpace`.
