# outage-misdated-by-own-slow-clocks: a region that restarted with slow clocks got a wrong time for a missed outage

**Status.** Its cause, this fix and its tests were [reverted together](measured-offsets-reverted.md).

**Found by** a model testing the fixes of pauses, on real processes. A regression of 2d6b155. Promise DR-4.

**How it showed.** A region missed an outage of 10 s, and restarted with clocks that were 20 s slow. Its auctions got 2 s or 15.7 s, depending on the time of the restart.

**Cause.** `DateDecision` used the receiver's lead from before its clocks stepped, so the dates were partly in its future.

**Fix**, in version 3. The age applies if the receiver's lead has grown since its measurement, or if it saw a possible step before the action.

**Cost.** A step forward of another region looks the same, so it gets the age too. [pause-ends-dated-differently](pause-ends-dated-differently.md) has the counts.

**Test.** `TestRestartWithSlowClocksChangesNoMissedOutage` fails without the fix.
