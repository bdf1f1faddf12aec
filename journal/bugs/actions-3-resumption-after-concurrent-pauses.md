# actions-3: a resumption that knows of two concurrent pauses carries only the later one

**Found by** a model testing 4440002 on real processes. Promises DR-4 and G5-1. 7db0073 has it too.

**How it showed.** The auction's region was down. Two regions that were cut from each other paused the drop, one with 19 s left and one after the deadline. One resumed it after the cut had healed.
The auction gained 4.1 s instead of 24.4 s, and was sold. With one cut link and no downtime, a resumption by the third region also lost time.

**Cause**, by reading. `buildControlled` puts only the prevailing pause into `endedPauses`, and the receiver ignores the first pause because it precedes `resumedAt`.

**Fix**, from version 3: the history of [resume-before-pause](resume-before-pause.md), which has the cost. A resumption carries every pause that its shard knows of.

**Test.** `TestResumptionAfterConcurrentPausesLeavesAuctionOpen` fails without the fix. Both real-process cases pass.
