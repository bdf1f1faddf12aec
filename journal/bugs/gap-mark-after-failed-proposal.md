# A failed proposal lost the mark of a clock gap

**Found by.** A model testing clocks, which suspected it from the code.

**How it showed.** In a unit test, after an entry that was dated but not appended, a gap of 30 days counted towards retention. It was not tried on real processes.

**Cause.** The leader measured the gap from its last dated entry. A proposal fails when a handover has just begun, and the leader continues if the handover is cancelled.

**Fix.** It also measures from the applied state, so it marks every entry until one has applied. Apply counts the gap once.

**Cost.** None.

**Test.** `TestGapIsMarkedAfterFailedProposal` failed without the fix.
