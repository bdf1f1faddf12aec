# studio-2 and U80: any refused call could wait for 15 minutes

**Found by.** A model that ran a studio's workloads, and one that audited the known issues.

**How it showed.** Refused searches with the default timeout waited up to 37 s.

**Cause.** The default timeout of every refused call counted from the last result of any delayed call.

**Fix.** Only a job's call is extended: it sets `bulk`, or its class overflows into the backlog while it is outstanding. Taking only `bulk` as the sign was rejected,
because the first 16,384 calls of a job without it start before the client can know. In Go, a job's retries no longer fill the retry queue of other calls, and its
progress no longer extends their unanswered reads.

**Tests.** `TestRefusedCallKeepsTheDefaultTimeoutDuringAJob`, "a refused call keeps the default timeout during a job, and does not starve as bulk work",
`RefusedCallKeepsItsTimeoutDuringAJobAndDoesNotStarve`.

**Cost.** A job without `bulk` that stays below the limits gets `overloaded` after 10 s of refusals. An overload that exceeds them in one client still looks like a job.
