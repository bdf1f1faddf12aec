# fixes9d-2: calls of a closed loop time out with default options (open)

**Found by.** A tester, a model, that checked [the fix for starving retries](starving-retries.md).

**How it shows.** One cell whose nodes had one processor each got mints of 61 amounts for 30 s. In order, a call would have waited 2 s at most.

| Client, calls in flight | Failed | Before that fix | With `bulk` |
| --- | --- | --- | --- |
| TypeScript, 8,000 | 4,109 of 127,756 | 6,200 of 114,995 | 0 |
| C#, 8,000 | 462 of 192,183 | 5,984 of 216,532 | 0 |
| Go, 16,000 | 34 of 606,147 | 7,970 of 498,234 | 0 |

TypeScript failed none with 4,000 in flight. The same client's small mints waited up to 10 s, and 7 of 241 failed in TypeScript.

**Cause, by reading.** A steady closed loop is no burst, so its calls keep the default timeout of 10 s. A refused call is retried as bulk work, which the job's new calls outrank.
It is promoted only in its last 5 s, at a quarter of the new calls' rate, with up to 1.25 s between its chances.

**Options.** None was built, because each reverses an earlier fix in three clients.

| Option | Risk |
| --- | --- |
| Extend the timeout while many calls wait for a retry | Any overload looks like that, so a player's call could wait [for 15 minutes](studio-2-U80-default-timeout.md) |
| Promote earlier, or more | Promoting all prolonged a surge from 1 to 7.3 s, and 200 a second left too little of a job as bulk work |
| Queue new calls behind the waiting retries | New calls would lose their normal latency after an overload, and during a job |

**Workaround.** Set `bulk` in a job's calls.

**Test.** `TestCallsOfAClosedLoopSucceedWithDefaultOptions`, an expected failure of the Go client: about 3,570 of 15,500 calls fail at a mock without spare capacity.
