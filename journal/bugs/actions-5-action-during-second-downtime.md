# actions-5: after a repeated pause, a resumption or cancellation during a second downtime sells the auction

**Found by** a model testing 4440002 on real processes. Promises DR-4, DR-17 and EC-21. It is a limit of [switches-2](switches-2-superseded-action.md). 7db0073 sells at the first restart.

**How it showed.** A drop was paused while the auction's region was down, and again through that region at its restart. It was resumed or cancelled while the region was down again. The auction was sold with 10 s left.

**Cause**, by reading. The new request keeps `learnDrop` from adding `blocked.superseded`, but does not defer the auction, whose unextended deadline precedes `sync.KnownUntil`.
The test shows the bug with a second downtime of 4 s, and not with one of 20 s.

**Fix**, from version 3: the history of [resume-before-pause](resume-before-pause.md), which has the cost. `IsCloseDeferred` also includes the pauses that are not final yet.

**Test.** `TestActionDuringSecondDowntimeCountsSupersededPause` and `TestResumptionWithoutPausesDuringSecondDowntimeLeavesAuctionOpen` fail without the fix. Both real-process cases pass.
