# drops-4, K62: a decided draw could never be verified

**Found by** a model testing drops (`draw_cannot_be_verified.py`), and a model reading the journal (K62).

**Symptom.** After a cut, `drop verify` of a sold-out draw failed with `drop_not_found` for good, and so did late entries of one region.

**Cause.** Each shard decided by itself whether the drop had ended before its announcement. The history checker excused every `drop_not_found` of a drop that was ever rescheduled, closed
or cancelled, and the simulator's drops opened too soon to be rescheduled.

**Fix.** From version 3 the close or cancellation says whether the drop was announced, and a draw that is decided with entries is. At any version, only the creator hides the entries of a decided draw,
so draws that version 2 left in this state can be verified.

That left a region that had closed the drop as unannounced answering `drop_not_found` for good, while the creator showed it to players. The creator now tells every shard that it had announced the drop,
also for drops that ended under version 2, and only the creator's answer makes a drop absent.

In a run at version 3 the checker allows no `drop_not_found` after a read has shown the drop as announced. Without such a read it allows one until a second after the creator's announcement time,
or if the drop was ended before then. Its first rule allowed 30 s after the latest time that any reschedule could have given, excused a drop that ended early even after such a read, excused controls,
and ignored `enter_draw`; a model reviewing it suspected the gap. Runs that start at an earlier version keep the old allowance, because their rules have the fault. The simulator reschedules three drops in ten.

**Cost.** An optional field in the definition.

**Tests.** `TestDrawThatWasAnnouncedIsAnnouncedEverywhere`, `TestDropThatItsCreatorAnnouncedIsNotAbsentWhereItWasClosed`, `TestDropThatWasAnnouncedBeforeItsCloseIsAnnouncedWhereItArrivesLater` and `TestAnnouncedDropThatIsReportedMissingIsFound`.
