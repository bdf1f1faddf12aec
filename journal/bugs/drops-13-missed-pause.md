# drops-13, K11, core-8: a region that missed a pause or a postponement closed at the old time

**Found by** a model testing drops (`paused_draw_closes_in_stopped_region.py`), and a model reading the journal (K11).

**Symptom.** A region was down during a pause. At its restart it sold an auction at 10 and closed a draw's entries, while the others had 27 s left. A region that missed a draw's
postponement had no entries in the new window, and one that heard of a draw after its close had none at all.

**Cause.** A pause counted from its arrival, timers fire before an entry's messages, and a shard's close was final.

**Fix**, from version 3.

- The definition carries the paused time. A shard adds what it has not counted to each deadline that had not passed before the pause ([draws-4](draws-4-missed-time.md) corrected the amount).
- A sale is final, so a shard whose entries are over a second apart first asks every region for the definition of each drop with an auction that is about to close.
  A cancellation or a postponement during the downtime then counts too.
- An announcement waits in the same way, also where the definition arrives over 5 s late. A drop that was cancelled first during an outage was otherwise announced for good,
  which `TestDropCancelledBeforeItsAnnouncementStaysHiddenAfterOutage` shows, and a model testing the core showed on real processes (`core-8.py`).
- A draw's close is not final until its seed is sent. If a shard has closed under an older definition, the creator starts another round, in which every shard reopens for the time that it has left.
- A shard that hears of a draw late takes entries for the whole duration.

Adding every downtime to the deadlines was rejected on paper: each failover would move `closes_at`.

A region that keeps running behind a cut still announces the drop and closes its auctions on time. Its bidders were not blocked, and the pause's result names it as unconfirmed.

A simulator seed then ended within the late window of a draw that a duplicate request had created, and that the workload did not follow. It follows those too; the checker is unchanged.

**Cost.** After downtime such an announcement or auction comes one round trip later, or 10 s later if a region does not answer; a late bid meanwhile gets `drop_paused`. A draw waits for the whole window
of a region that heard of it late. A message kind and optional fields.

**Tests.** `TestPauseDuringDowntimeStopsAuction`, `TestActionDuringDowntimeAffectsAuctionOnlyBeforeItsClose`, `TestAuctionClosesAfterDowntimeThoughRegionsDoNotAnswer`,
`TestDrawReopensWhereItsPauseWasMissed`, `TestDrawReopensWhereItsPostponementWasMissed`, `TestRegionThatHearsOfDrawLateGetsWholeWindow`, `TestEntryBeforeReopeningIsRefusedRetryably`.
