# sales-4: `drop cancel` names regions that executed it long before their `announces_at`

**Found by** a model testing drops, on real processes.

**Symptom.** The first region had missed a postponement by an hour, and was cut off just before the old `announces_at`. The command warned that players in both other regions may see the drop, which was cancelled unannounced.

**Cause.** The first write waits until its outdated deadline, and `isRepetitionLate` counts every repetition after it as late, also one with a later deadline.

**Failed attempt.** A repetition with a later deadline confirmed its regions. That removed the warning, but failed the case "repetition under a later one" of `TestRepetitionAfterAnnouncementStaysUnconfirmed`.
A region that announced the drop, sold copies and then received the postponement returns the same response as one that received it in time, so the attempt could hide a real announcement. It was discarded.
A fix needs each shard to store that it has retracted an announcement, and to report that in its acknowledgement.

**Fix.** In cluster version 4 only the creator announces a drop, and the result has `drop_announced` instead of a deadline. So a repetition confirms its region whenever it arrives. Version 3 keeps the extra names until it is finalized.

**Tests.** `TestWarningNamesOnlyWhatCanHaveHappened` and `TestRepetitionConfirmsRegionOfUnreachableCreator`. They replace the expected failure `TestRepetitionConfirmsRegionThatReceivedPostponementInTime`, whose responses no longer occur.

**Reverted attempt.** d57bece did that, and caused the worse [pauses-2](pauses-2-close-omits-announcing-region.md): a region that announced the drop and retracted nothing was confirmed.

**Fixed** from cluster version 4, which [dates no control](../drop-controls.md). `TestDropScripts` has the schedule, and replaces the expected failure.
