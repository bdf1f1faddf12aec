# pause-final-at-first-response: a pause of 2 s extends an auction by 20 s

**Found by** a model testing 9c229ca, which caused it, on real processes. Promises DR-4 and G5-1.

**How it showed.** A restarted region repeated a resumption, and first heard from a region that had the pause without its resumption. A bid 12 s after the close was accepted.

**Cause.** The first response of another region made a pause final. So does any resumption whose shard knows of the pause, which is [pause-ended-twice](pause-ended-twice.md).

**Partial fix**, in version 3. A response makes a pause final only if one of the shard's deadlines, less `extension_ms`, precedes the request's timeout. Further downtime and a repeated request check that again.
Otherwise the pause waits for every response, which refuses no request. On real processes, a pause of 2.2 s now adds 2.3 s to an auction of 10 minutes, instead of 21 s.

**Cost.** During that wait, which lasts up to 10 s for each request, `closes_at` lacks the pause.

**What remains.** The deadline is within the wait or has passed, as in the case that showed the bug, or the earlier resumption arrives after the timeout.

**Failed attempts.**

- In 36a28e1 a pending pause waited for every response, and an auction got back the time for which it had refused bids. A model testing that found four regressions:
  an auction with time left sold after two short stalls, or after downtime within an outage; a draw took entries 8.6 s too long; and a pause after `closes_at` reopened bidding. It was reverted.
- The same wait without returning time cures every case of `TestPauseEndsAtResumptionInLastResponse`. But an auction that was paused with 4 s left is still overdue after its resumption, and refuses bids:
  `TestResumptionBeforePauseArrivesAcceptsRequestsWithoutOneRegion` and `TestResumptionAfterResponseWithPauseAcceptsBids` fail. Losing time is worse than this bug, so it was not kept.

**Why no fix is possible for the rest.** The east pauses with 10 s left, and is then cut off. In one run it resumes 2 s later, and in another it does not. The south restarts 20 s after the pause, and resumes.
While the cut lasts, it has the same messages in both runs. DR-4 requires it to accept bids for 10 s in the second run, and G5-1 to accept none in the first. A cut can outlast any wait.

**Rejected on paper.** Shortening the deadline when the earlier resumption arrives. It would pass the test, but keeps the late bids, and sells before a `closes_at` that bidders have read.

**Tests.** `TestPendingPauseAwaitsResponsesUntilDeadlineIsNear` fails without the partial fix, and passes 3,000 seeds with it, as does `TestRandomActionsAndFaultsExtendDeadlinesByThePauses`.
`TestPauseEndsAtResumptionInLastResponse` has the rest as an expected failure.

**Fixed** from cluster version 4, which [dates no control](../drop-controls.md). `TestDropScripts` has the schedule, and replaces the expected failure.
