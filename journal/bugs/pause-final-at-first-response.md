# pause-final-at-first-response: a pause of 2 s extends an auction by 20 s

**Found by** a model testing 9c229ca, which caused it, on real processes. Promises DR-4 and G5-1.

**How it showed.** A restarted region repeated a resumption, and first heard from a region that had the pause without its resumption. A bid 12 s after the close was accepted.

**Cause.** The first response of another region made a pause final, and so did any resumption during the request.

**Fix**, in version 3. A pending pause waits for every response or the timeout. An auction or draw that turns out to have had time left gets back the part of that wait in which it refused requests.

**Cost.** While a region does not answer, such an auction or draw refuses requests for up to 10 s. A drop's record has one more optional time.

**Limits.** The time before the shard hears of the pause is not returned. By reading, a second missed pause that overlaps the wait can add the overlap twice. See also [pause-ended-twice](pause-ended-twice.md).

**Tests.** `TestPauseEndsAtResumptionInLastResponse`, `TestActionWhilePauseIsPendingKeepsRemainingTime` and `TestRandomActionsAroundRestartExtendDeadlineExactly`. The earlier property test allowed any pause whose resumption arrived late.
The new property test passes 2,000 seeds. Of 2,000 seeds of `TestRandomActionsAndFaultsExtendDeadlinesByThePauses`, which runs 120, seeds 1177, 1515 and 1980 fail, because its model lacks the returned time. All pass in an uncommitted copy that allows the steps in which a running shard kept an overdue auction open. That allowance is too wide to commit.
