# drops-4, K62: a decided draw could never be verified

**Found by** a model testing drops (`draw_cannot_be_verified.py`), and a model reading the journal (K62).

**Symptom.** After a cut, `drop verify` of a sold-out draw failed with `drop_not_found` for good, and so did late entries of one region.

**Cause.** Each shard decided by itself whether the drop had ended before its announcement. The history checker excused every `drop_not_found` of a drop that was ever rescheduled, closed
or cancelled, and the simulator's drops opened too soon to be rescheduled.

**Fix.** From version 3 the close or cancellation says whether the drop was announced, and a draw that is decided with entries is. At any version, only the creator hides the entries of a decided draw,
so draws that version 2 left in this state can be verified.

In a run at version 3 the checker allows no `drop_not_found` after a read has shown the drop as announced, unless the drop was ended before its announcement time. It keeps the allowance for runs
that start at an earlier version, whose rules have the fault. The simulator reschedules three drops in ten.

**Cost.** An optional field in the definition.

**Tests.** `TestDrawThatWasAnnouncedIsAnnouncedEverywhere`, `TestDropThatWasAnnouncedBeforeItsCloseIsAnnouncedWhereItArrivesLater` and `TestAnnouncedDropThatIsReportedMissingIsFound`.
