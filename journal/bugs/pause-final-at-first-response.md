# pause-final-at-first-response (open): a pause of 2 s extends an auction by 20 s

**Found by** a model testing 9c229ca, which caused it, on real processes. Promises DR-4 and G5-1.

**How it showed.** A restarted region repeated a resumption, and first heard from a region that had the pause without its resumption. A bid 12 s after the close was accepted.

**Cause.** The first response of another region makes a pause final, and so does any resumption during the request.

**Failed attempt.** In 36a28e1 a pending pause waited for every response, and an auction got back the time for which it had refused bids. A model testing that found four regressions:
an auction with time left sold after two short stalls, or after downtime within an outage; a draw took entries 8.6 s too long; and a pause after `closes_at` reopened bidding.
Selling early is worse than this bug, so that part of the commit was reverted, with its two tests of the wait.

**Left to try.** The same wait without returning time, with `IsCloseDeferred` covering it.

**Test.** `TestPauseEndsAtResumptionInLastResponse`, an expected failure.
