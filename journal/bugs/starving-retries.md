# Retries of a large job starved

**Found by.** A tester, a model, in runs at full scale.

**How it showed.** About a thousand of 10.8M large mints failed after 2 minutes, while 16,000 per client were kept in flight.

**Cause.** By reading and in a mock: a refused call is retried as bulk work, which the same job's new calls outrank for as long as they fill the node.

**Fix.** After 5 s, or half of its timeout, a call that is not a job's competes as an equal again. Promoting all of them failed
`TestNodeRecoversFromASurgeWhileClientsRetry` (7.3 s instead of at most 1), so a class promotes 200 attempts a second. The run at full scale was not repeated.

**Tests.** `TestRetryDoesNotStarveAsBulkWork`, and the HTTP clients' tests of studio-2.

**Cost.** After an overload, up to 200 old retries a second per class and client compete with new calls.
