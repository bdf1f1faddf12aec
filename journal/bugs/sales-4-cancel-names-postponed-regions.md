# sales-4: `drop cancel` names regions that executed it long before their `announces_at`

**Found by** a model testing drops, on real processes.

**Symptom.** The first region had missed a postponement by an hour, and was cut off just before the old `announces_at`. The command warned that players in both other regions may see the drop, which was cancelled unannounced.

**Cause.** The first write waits until its outdated deadline, and `isRepetitionLate` counts every repetition after it as late, also one with a later deadline.

**Failed attempt.** A repetition with a later deadline confirmed its regions. That removed the warning, but failed the case "repetition under a later one" of `TestRepetitionAfterAnnouncementStaysUnconfirmed`.
A region that announced the drop, sold copies and then received the postponement returns the same response as one that received it in time, so the attempt could hide a real announcement. It was discarded.

**Fix**, from version 3. A shard stores that it has retracted an announcement, and its acknowledgement of a close or cancellation then leaves its region unconfirmed.
So the command and the console accept any successful repetition that has a deadline.

**Cost.** One byte in the record of such a drop.

**Limit**, by reading. A repetition that gets `drop_closed` is still judged by its time alone. If the first region knows of the postponement, the command
therefore omits a region that has retracted its announcement, as it did before. The postponement's result names that region.

**Tests.** `TestActionNamesRegionThatRetractedAnnouncement` and `TestRepetitionConfirmsRegionThatReceivedPostponementInTime` fail without the fix. The real-process case passes.
Two cases of `TestRepetitionAfterAnnouncementStaysUnconfirmed` and one of the console's test expected the bug. New cases, whose response names its own region, keep their check.
