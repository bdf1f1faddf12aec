# fixes16a-2 and fixes16a-3: a steady job lost calls beside an outage, or after a pause

- **Found by** a tester, a model, of [the fix for steady jobs](fixes14a-1-steady-job-loses-calls.md). c57a456f's Go client lost none in either case.
- **How it showed.** With 4% more calls for a region that was down, 42,468 and 87,275 of 200,000 local mints failed, although others kept succeeding. After one pause of 1 s, about 3,000 failed in two runs of three.
- **Cause.** The detector recognized a job by the pattern of its submissions, and each pattern had an exception: an overflow did not count in an outage, and ended when the rate fell.
- **Fix.** All three clients count the calls that have had to wait, and nothing else. See [the design](../default-timeout.md). In one run each, the script's failures fell from 56,420 and 1,971 to none.
- **Tests.** `TestCallsOfAJobAtASteadyRateSucceedWithDefaultOptions`, `TestJobWithoutBulkSucceedsAtOnceAndGradually`, `TestOccasionalRefusalsKeepTheDefaultTimeoutDuringAJob`, and their counterparts in the backlog tests of the HTTP clients.
- **Cost.** A steady overload below the client's limits extends the default timeout again, as in c57a456f ([studio-2](studio-2-U80-default-timeout.md)). A call that does not wait costs one atomic load instead of three atomic additions.
