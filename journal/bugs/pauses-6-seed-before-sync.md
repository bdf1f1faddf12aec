# pauses-6: a draw of one region was decided at that region's restart, while trading was off

**Found by** a model testing pauses, with `pauses-6.py`.

**Symptom.** The region was down when trading was switched off with 18 s left. At its restart the draw closed and published its seed.

**Cause.** All shards of the draw were in one cell, so its round ended before the other regions' responses had brought the outage.

**Fix**, from version 3. The creator sends the seed only once its own request has been answered or has timed out. An entry meanwhile is refused as `unavailable`, where it got a final `drop_closed`.

**Failed attempt.** Deferring each shard's close instead failed six existing tests: during a cut, a draw stayed open for 10 s after any downtime.

**Cost.** A draw that closes just after its creator's downtime is decided a round trip later, or up to 10 s later if a region does not answer.

**Test.** `TestDrawOfOneRegionWaitsForMissedOutage`. The script passes. Two tests skipped to the close without entries, which is downtime; they now log entries.
