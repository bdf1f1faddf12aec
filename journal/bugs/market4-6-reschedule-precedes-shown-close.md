# market4-6: an earlier opening ended an auction before its shown `closes_at`

- **Found by** a tester, a model (`reschedule_precedes_shown_close.py`).
- **Cause.** An auction's deadline is a duration from the opening, so it moved with that.
- **Options.** Rejecting the reschedule breaks programs that use it. Showing the true lower bound before the opening, now plus the duration, is useless as a countdown.
- **Fix.** From version 5 an announced auction opens earlier and keeps its close, and a later postponement does not advance it either. A reschedule that would exceed `max_listing_duration` is `invalid_duration`. An unannounced drop has no auctions yet, and moves as before.
- **Tests.** Two schedules in `internal/economy/drop/testdata/scripts/controls.txt`. The simulator's check of published closes no longer excepts an earlier opening.
- **Cost.** Such an auction lasts longer than `auction_duration_ms`. The limit applies to each reschedule, not to their sum.
