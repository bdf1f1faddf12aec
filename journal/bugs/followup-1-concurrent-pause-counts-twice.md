# followup-1: a concurrent pause counted twice after 32 later pauses

- **Found by** a model trying earlier leads, on real processes, 3 of 3. Promise DR-4. Release 7db0073 does not have it.
- **Symptom.** Two regions paused a drop during one cut, and 34 more pauses followed. At the heal an auction gained 25.0 s instead of 14.6 s.
- **Cause.** A shard remembers 64 counted periods, and each pause took two: the time until it heard of it, and the rest. So it forgot the first pause while the drop's history still had it.
- **Fix.** The two are joined if they touch. On real processes the auction now gains 14.7 s.
- **Cost.** None.
- **Open.** A model testing the fix (reverts-1) used 50 later pauses that were shorter than the link's delay, so their two periods were disjoint. An auction gained 26.5 s instead of 16.1 s.
  A limit of 128 periods is left to try; it was found too late for a tester to check a change.
- **Test.** `TestConcurrentPauseCountsOnceAfterManyLaterPauses`. `TestConcurrentPauseCountsOnceAfterManyPausesBehindADelay` has the expected failure.

**Fixed** from cluster version 4, which [dates no control](../drop-controls.md). `TestDropScripts` has the schedule, and replaces the expected failure.
