# pause-in-future: a missed pause of a region with fast clocks adds no time

**Found by** a model testing 9c229ca on real processes. Its parent has it too. Promise DR-4.

**How it showed.** A region whose clocks were 20 s fast paused a drop for 6 s while another was down. That one restarted at once, and extended nothing.

**Cause.** `addMissedTime` clips the period to the cell time, and a final pause is added only once.

**Failed attempt.** [Dating by a measured offset](measured-offsets-reverted.md) fixed it, but caused bugs that were as bad, and was reverted. Moving the period into the past was rejected on paper, because it widens [pause-added-twice](pause-added-twice.md). A fix has to date each action in the time of the receiving cell.

**Test.** `TestPauseOfRegionWithFastClocksCountsOnce`, an expected failure.

**Fixed** from cluster version 4, which [dates no control](../drop-controls.md). `TestDropScripts` has the schedule, and replaces the expected failure.
