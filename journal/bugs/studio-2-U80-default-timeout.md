# studio-2 and U80: any refused call could wait for 15 minutes

**Found by.** A model that ran a studio's workloads, and one that audited the known issues.

**How it showed.** Refused searches with the default timeout waited up to 37 s.

**Cause.** The default timeout of every refused call counted from the last result of any delayed call.

**Fix.** Only a job's call is extended: it sets `bulk`, or is submitted in a burst, in a closed loop, or beyond the client's limits. Taking only `bulk`
as the sign was rejected, because the first 16,384 calls of a job without it start before the client can know. The first version lacked the bursts, and four heavy callers
of `noisy-neighbor` then failed, such as 6,239 of 8,000 ledger pages. A burst is measured by submissions, because an overload raises the outstanding calls too. In Go, a
job's retries no longer fill the retry queue of other calls, and its progress no longer extends their unanswered reads.

A burst then still covered every outstanding call of its class, and an overflow of the client's limits counted as one. So during an outage the writes for a running cell
waited for over a minute (clients12-6). Now [a burst covers only its own calls](../default-timeout.md), and an overflow does not count in an outage.

**Open.** The calls of a rush themselves. No fix exists: they are the same as those of a job that is submitted at once, for which OV-1 requires success, while CL-9 requires an end after 10 s.
The same holds for a steady overload that exceeds the client's limits, and [a job at a steady rate](fixes14a-1-steady-job-loses-calls.md). The job wins.
`TestCallsOfARushKeepTheDefaultTimeout` and `TestSteadyOverloadIsNoJob` are expected to fail.

**Tests.** `TestCallBeforeARushKeepsTheDefaultTimeout`, `TestOnlyABurstIsAJobWithoutBulk`, `TestRefusedCallKeepsTheDefaultTimeoutDuringAJob`, "a refused call keeps the default timeout during a job, and does not
starve as bulk work", `RefusedCallKeepsItsTimeoutDuringAJobAndDoesNotStarve`.

**Cost.** A job without `bulk` that is submitted gradually, below the client's limits, gets `overloaded` after 10 s of refusals. Each call costs one more atomic addition.
