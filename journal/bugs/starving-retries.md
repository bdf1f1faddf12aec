# Retries of a large job starved

**Found by.** A tester, a model, in runs at full scale.

**How it showed.** About a thousand of 10.8M large mints failed after 2 minutes, while 16,000 per client were kept in flight.

**Cause.** By reading and in a mock: a refused call is retried as bulk work, which the same job's new calls outrank for as long as they fill the node.

**Fix.** After 5 s, or half of its timeout, a call that does not set `bulk` competes as an equal again. Promoting all of them failed
`TestNodeRecoversFromASurgeWhileClientsRetry` (7.3 s instead of at most 1), so a class promotes 100 attempts a second, the base rate of its retry budget. At 200, only 88%
of a job of 2,000 writes/s was bulk work, and its test requires 90%. The run at full scale was not repeated.

**Tests.** `TestRetryDoesNotStarveAsBulkWork`, and the HTTP clients' tests of studio-2.

**Cost.** After an overload, up to 100 old retries a second per class and client compete with new calls.
