# drops-1: a reschedule stopped its cell at every start

**Found by** a model testing drops, with `reschedule_crashes_cell.py`.

**Symptom.** An unannounced drop was moved from the year 2099 to next week. Every replica that applied the entry panicked with `malformed binary encoding`, also after each restart.

**Cause.** A reschedule moves the announcement as far as the opening, without a lower bound, so it became negative. The decoder of a drop's definition refused that. If the operator's
shard was not the creator, the creator also stored the value, and its checkpoint no longer loaded.

**Fix.**

- The decoder accepts a negative time, which means "announced". So a log, checkpoint or backup that has one loads whole. Version 2 still computes it, because an old creator does.
- From version 3 the announcement moves to the present at the earliest.
- In a world of version 2, a leader answers such a reschedule with `upgrade_not_finalized` and logs nothing, because an old binary may have a replica or return by a rollback.
  A leader that runs the old binary cannot be kept from logging it; the new binary then starts that cell again.

**Cost.** In a world of version 2, a reschedule through a shard that the drop has not reached is refused as `unavailable` until it has.

**Tests.** `TestRescheduleFromDistantOpeningAnnouncesDrop` and `TestVersion2LogGetsNoRescheduleThatUnderflows`. Two properties reload every shard after each step:
`TestControlsWithBoundaryTimesKeepDropsLoadable`, which found this panic by itself, and `TestWritesWithBoundaryValuesKeepShardsLoadable`, which puts boundary values into the
numbers of the random workload's writes and found nothing.
