# Which calls outlast the default timeout

**Problem.** A job with default options must succeed however long it takes, and any other call must end after 10 s. Five conditions extended the timeout, and three of them
reached calls that had nothing to do with a job: [a refused read](bugs/clients12-5-refused-read-outlasts-timeout.md), [the calls around a rush or in an outage](bugs/studio-2-U80-default-timeout.md).
Meanwhile the calls of [a closed loop](bugs/fixes9d-2-closed-loop-timeouts.md), which the docs recommend, got no extension.

**Decision.** One type in each client, the job detector, decides whether a call is a job's, from how it was submitted: with `bulk`, in a burst, in a closed loop, or beyond the client's limits outside an outage. Only such
a call's result is progress, and only for its class. A failure no longer makes a job. The one other extension is for a read without any response.

| Option | Result |
| --- | --- |
| The timeout stops while earlier calls make progress, without a detector | Not built. Every sustained overload is such a queue, so its calls would wait for up to 15 minutes, which is U80 again. `TestOnlyABurstIsAJobWithoutBulk` forbids it |
| Only `bulk` extends | Rejected earlier: four heavy callers of `noisy-neighbor` failed |
| A new call gives its turn to the oldest retry | Not built. It bounds a closed loop's waits, but new calls would be slow after a surge (OV-10), and beside a hot shard |
| More promotions per result | Not built. They prolong a surge, and in a closed loop the new calls still take the capacity first |
| Recognize a closed loop by its constant number of outstanding calls | Chosen. With independent arrivals that number rises by at least a tenth a second until calls fail, and falls afterwards |
| A burst covers every outstanding call of its class | The old rule. A write from 1 s before a rush took 30 s. Now a burst covers its own epochs of 100 ms, and the one before |
| An overflow of the limits makes a job | The old rule. In a steady overload of 14 s, 16,398 of 30,800 calls outlasted 11 s. Replaced by the next |
| An overflow only continues a burst | Failed: [a job at a steady rate](bugs/fixes14a-1-steady-job-loses-calls.md) lost a third of its calls |
| An overflow outside a burst makes a job | That job still lost 4,507 of 200,000 calls. The guess that an uneven epoch had hidden the overflow was wrong: counting overflows within bursts too, it lost 7,425 to 7,925 |
| An overflow covers only the calls up to a second after it | The cause of those losses. In a run that recorded their indexes, all were among the last 10,000, which came after the last overflow |
| A burst's overflow covers the next second too | Failed `TestRefusedCallKeepsTheDefaultTimeoutDuringAJob`: a write after a rush took 29 s |
| An overflow makes a job, which lasts while its rate does, except in an outage | Chosen. A rush below the limits still does not extend the calls before it, and the calls for a crashed cell make no job of the others |

**What no client can decide.** A rush of players and a job that is submitted at once are the same calls at the same times. OV-1 requires that they wait and succeed, and CL-9 that
they end after 10 s. The same holds for a steady overload with progress and a job that submits faster than the nodes serve it. In both cases the job wins, and the clients keep OV-1.
Below the limits, a steady stream of calls keeps the timeout of 10 s, as in the fourth release.
