# Two clocks that were wrong one after the other formed a majority

- **Found by** a model running random simulator seeds. Promises FM-5, TM-2.
- **Symptom.** Nodes restarted in turn with a fast clock, never two at once, and the shard logged a timestamp 3 minutes or 30 days in the future.
- **Cause.** A peer's estimate is the maximum of its samples of two windows, so a fast sample outlasted the peer's adoption of the cell's time. And a node held
  the correction of its own clock for a minute, as it does any step, so it kept voting for the wrong time.
- **Fix.** A large step back, or a return to the cell's time, discards the peer's earlier samples. A node follows at once a step that takes it to its cell's time.
- **Cost.** None measured; no format changes.
- **Tests.** `TestFirstSamplesOfRestartedNodesFormNoMajority`, `TestCorrectedClockFormsNoMajorityWithNextWrongClock`.
