# studio-2 and U80: any refused call could wait for 15 minutes

**Found by.** A model that ran a studio's workloads, and one that audited the known issues.

**How it showed.** Refused searches with the default timeout waited up to 37 s.

**Cause.** The default timeout of every refused call counted from the last result of any delayed call.

**Partial fix.** Only a job's call is extended: it sets `bulk`, or over 32 calls of its class that were submitted around it have had to wait. So occasional refusals end after 10 s, also beside a job, before a rush,
or while another class is overloaded. In Go, a job's retries no longer fill the retry queue of other calls. [The design](../default-timeout.md) has the rules that failed.

**Open.** The calls of a rush or of a lasting overload, which includes the searches that first showed the bug. No fix exists: they are the same as those of a job that is submitted at once or at a steady rate,
for which OV-1 requires success, while CL-9 requires an end after 10 s. The job wins, as in c57a456f. `TestCallsOfARushKeepTheDefaultTimeout` and `TestSteadyOverloadIsNoJob` are expected to fail.

**Tests.** `TestCallBeforeARushKeepsTheDefaultTimeout`, `TestOccasionalRefusalsKeepTheDefaultTimeoutDuringAJob`, `TestRefusedCallKeepsTheDefaultTimeoutDuringAJob`, "a refused call keeps the default timeout during a job, and does not
starve as bulk work", `RefusedCallKeepsItsTimeoutDuringAJobAndDoesNotStarve`.

**Cost.** A job without `bulk` of which at most 32 calls wait in 1.5 s gets `overloaded` after 10 s of refusals.
