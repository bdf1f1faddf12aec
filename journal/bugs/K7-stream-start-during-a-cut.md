# K7 and reports-5: the start of a stream that opened during a cut

**Fixed** by [starting at a log position](../stream-start.md), which has the current tests. The rest describes cluster version 3, whose cursors are still converted this way.

**Found by** a model reading the journal (K7), and a model trying other systems' bug reports (`stream_expires_after_cut.py`).

**Symptoms.** With the remote cell's clock 3 s behind, the stream skipped its first event (reproduced in the test world). If the remote shard had pruned all its earlier entries, the stream ended with a false `cursor_expired`.

**Causes.** The start is found by time after the heal, with a margin of 1 s and no regard for the shard's clock. And the ledger did not know how old its pruned entries were, so any of them might have been an event.

**Fix.** The node measures the shard's lag in an entry after the heal, and moves the start back by it. The ledger's header has the timestamp of its last pruned entry.
A lag can also end before the heal. So from version 3 a leader logs each step forward of its cell's time, measured against its monotonic clock. The ledger keeps eight, and the start moves back by those that followed it.
A first version compared a leader's consecutive entries. It missed a step in the simulator, where the leader changed because it had followed the step first.

**Limits.** Without a message across the cut, only clocks can order an entry and the opening. So events from just before it can still be delivered, also by the size of a step that was wrong.
In version 1 such a stream is refused, because that release's nodes could not resume it.

**Open, with no fix.** No leader sees a correction that is made while the shard has none, or one by slewing, which changes the monotonic clock too. Steps of up to 200 ms are not recorded either. Take a cell that is a minute behind, writes just after the opening, and is restarted with right clocks.
Its disks and later messages equal those of a cell with right clocks that wrote a minute before the opening and was then down for a minute. The first stream must deliver the entry, and the second must not.
Counting every interval between entries as a step was tried: it passes the expected failure and fails `TestDowntimeOfAShardDoesNotMoveTheStartOfAStream`, which needs only one ordinary fault.

**Cost.** Two optional fields in the ledger's header and one part of an entry, from cluster version 3. With a lagging clock the first event waits up to 0.5 s longer.

**Tests.** `TestStreamThatOpensDuringACutAllowsForTheRemoteClock` and `TestEntriesPrunedFromBeforeTheOpeningDoNotExpireAStream` in `internal/service/history`.
`TestStreamThatOpensDuringACutAllowsForClockStepsBeforeTheHeal` there, and `TestLedgerRecordsClockStepsButNoDowntime` in the simulator.
`TestStreamThatOpensDuringACutAllowsForAClockThatIsCorrectedBeforeTheHeal` is the expected failure.
