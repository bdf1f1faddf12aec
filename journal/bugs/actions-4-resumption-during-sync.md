# actions-4: after a repeated pause, a resumption during the sync refuses bids and entries for the remaining time

**Found by** a model testing 4440002 on real processes. Promises DR-4, DR-14 and EC-21. 7db0073 fails the auction's case too.

**How it showed.** A drop was paused with 4 s left while two regions were down. The auction's region restarted and repeated the pause, and the drop was resumed while the third was still down.
A higher bid got `drop_paused` for 7 s, and then `listing_closed`. A draw likewise took no entry.

**Cause**, by reading. `learnDrop` adds `blocked.superseded` only if no request is pending. `finishSync` adds it later, but not the time for which bids were refused.

**Fix**, from version 3: the history of [resume-before-pause](resume-before-pause.md), which has the cost. A resumption makes the known pauses final, so each shard adds them at once.

**Test.** `TestResumptionDuringSyncAfterRepeatedPauseAcceptsBids` fails without the fix. The real-process cases of the auction and the draw pass.
