# switches-2: a repeated pause or cancellation sold an auction that the first had stopped

**Found by** a model testing 347fdc6 on real processes. Promises DR-4, DR-17 and EC-21.

**How it showed.** A region was down while a drop was paused or cancelled with time left. The operator repeated the action through that region at its restart, after the original deadline, and the auction was sold.
A later pause by a region that was cut off did the same.

**Cause.** A merge keeps only the prevailing action's time, and that action's shard had not recorded the first one as an ended pause.

**Fix**, from version 3. A shard records the period from a superseded pause or cancellation to the prevailing action. It keeps a paused auction or draw open, and is added once neither a pause nor a request is pending.
A resumption within the period removes or shortens it. A definition has the time of the latest resumption, so an outdated copy of a resumed pause adds nothing.

**Rejected on paper.** Ending the superseded pause in the merge. A queued pause arrives just before its own resumption, so it would count until the later action, and a cancellation would refund a won auction.

**Cost.** A timestamp in the definition, and up to 64 periods in the drop's record. `closes_at` lacks the period until the resumption.

**Replaced.** This fix was incomplete. The history of [resume-before-pause](resume-before-pause.md) replaced it, with those of actions-1 and actions-2.

**Tests.** `TestSupersededActionStopsAuction` and `TestSupersededPauseLeavesRemainingTime` fail without the fix. `TestSupersededPauseCountsOnlyUntilItsResumption` covers the rejected design's case. The three real-process cases pass.
