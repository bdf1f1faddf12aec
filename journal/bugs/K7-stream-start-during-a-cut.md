# K7 and reports-5: the start of a stream that opened during a cut

**Found by** a model reading the journal (K7), and a model trying other systems' bug reports (`stream_expires_after_cut.py`).

**Symptoms.** With the remote cell's clock 3 s behind, the stream skipped its first event (reproduced in the test world). If the remote shard had pruned all its earlier entries, the stream ended with a false `cursor_expired`.

**Causes.** The start is found by time after the heal, with a margin of 1 s and no regard for the shard's clock. And the ledger did not know how old its pruned entries were, so any of them might have been an event.

**Fix.** The node measures the shard's lag in an entry after the heal, and moves the start back by it. The ledger's header has the timestamp of its last pruned entry.

**Limits.** Without a message across the cut, only clocks can order an entry and the opening. So events from just before it can still be delivered, and a lag that a clock step
removes before the heal is not seen. In version 1 such a stream is refused, because that release's nodes could not resume it.

**Cost.** One optional field in the ledger's header, from cluster version 3. With a lagging clock the first event waits up to 0.5 s longer.

**Tests.** `TestStreamThatOpensDuringACutAllowsForTheRemoteClock` and `TestEntriesPrunedFromBeforeTheOpeningDoNotExpireAStream` in `internal/service/history`.
`TestStreamThatOpensDuringACutAllowsForAClockThatIsCorrectedBeforeTheHeal` is an expected failure: a clock that was a minute behind is corrected during the cut, and the first event is skipped.
A fix needs a stored record of each shard's clock steps, which was not built.
