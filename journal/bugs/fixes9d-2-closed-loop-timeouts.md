# fixes9d-2: calls of a closed loop time out with default options

**Found by.** A tester, a model, that checked [the fix for starving retries](starving-retries.md).

**How it showed.** One cell whose nodes had one processor each got mints of 61 amounts for 30 s. In order, a call would have waited 2 s at most.

| Client, calls in flight | Failed | Before that fix | With `bulk` |
| --- | --- | --- | --- |
| TypeScript, 8,000 | 4,109 of 127,756 | 6,200 of 114,995 | 0 |
| C#, 8,000 | 462 of 192,183 | 5,984 of 216,532 | 0 |
| Go, 16,000 | 34 of 606,147 | 7,970 of 498,234 | 0 |

TypeScript failed none with 4,000 in flight. The same client's small mints waited up to 10 s, and 7 of 241 failed in TypeScript.

**Cause, by reading.** A steady closed loop is no burst, so its calls keep the default timeout of 10 s. A refused call is retried as bulk work, which the job's new calls outrank.
It is promoted only in its last 5 s, at a quarter of the new calls' rate, with up to 1.25 s between its chances.

**Fix.** The clients recognized a closed loop by its constant number of outstanding calls, and treated it as a job. [One rule](../default-timeout.md) for all jobs has since replaced that.
In the same script, at a load average of about 100, none of 78,141 (TypeScript), 119,137 (C#) and 110,479 (Go) calls failed.

**Tests.** `TestCallsOfAClosedLoopSucceedWithDefaultOptions`, in which about 1,050 of 12,900 calls failed before.

The test's first mock refilled its capacity just before each round of new calls, and refused all bulk work. In one run no waiting call got a result for 10 s, and 1,975 failed.
A node cannot prefer new calls to promoted ones, and always serves some bulk work, so the mock's capacity now accrues evenly. It then passed 200 of 200 runs.

**Cost.** The calls are not served in order. The slowest took 16 to 38 s, and the same client's small mints, which it cannot tell from the job's, waited for up to 12 to 34 s instead of failing.
