# Retries of a large job starved

**Found by.** A tester, a model, in runs at full scale.

**How it showed.** About a thousand of 10.8M large mints failed after 2 minutes, while 16,000 per client were kept in flight.

**Cause.** A refused call is retried as bulk work, which the same job's new calls outrank for as long as they fill the node. In a closed loop they do so until the job ends, and most of its calls in flight are waiting retries.

**Fix.** After 5 s, or half of its timeout, a call that does not set `bulk` competes as an equal again. Promoting all of them failed
`TestNodeRecoversFromASurgeWhileClientsRetry` (7.3 s instead of at most 1), so the promotions have a rate.

| Rate in each class | Result |
| --- | --- |
| 100 a second, for whichever call wins a token of the retry budget | The first fix. 16,000 calls then wait 160 s on average. In a mock with 2,000 refused calls beside 1,600 new ones a second, 1,307 missed a timeout of 16 s |
| 200 a second | Only 88% of a job of 2,000 writes/s was bulk work, and its test requires 90% |
| 100 a second and one per four results of new calls, oldest first, all without a token | `TestRetriesStayWithinBudget` failed: a client without any answer retried at twice its base rate |
| The same, but without a token only while new calls succeed | Chosen, in all three clients. The mock's calls all succeed within 9.6 s |

The order needs no queue: an older call may take a promotion further ahead of its time, which makes the younger ones wait.
A promoted attempt that is refused has used its promotion. A first mock, whose rate limiter refused three quarters of them, so still had timeouts.

One cell on 8 shared cores confirmed both, with 400,000 mints of 20 items and 16,000 in flight, in one run each. With the first fix the slowest call waited for the whole job, 16.2 s, and the p99 was 11.6 s. Now those are 9.2 and 6.9 s, in a job of 15.7 s.

**Tests.** `TestRetriesOfAClosedLoopKeepUpWithItsNewCalls`, `TestRetryDoesNotStarveAsBulkWork`, and their counterparts in the backlog tests of the HTTP clients.

**Cost.** After an overload, old retries add up to a quarter to a client's new calls, and 100 a second per class. A completed call reads one more atomic value.
