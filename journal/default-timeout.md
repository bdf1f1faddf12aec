# Which calls outlast the default timeout

**Problem.** A job with default options must succeed however long it takes, and any other call must end after 10 s. Five conditions extended the timeout, and three of them
reached calls that had nothing to do with a job: [a refused read](bugs/clients12-5-refused-read-outlasts-timeout.md), [the calls around a rush or in an outage](bugs/studio-2-U80-default-timeout.md).
Meanwhile the calls of [a closed loop](bugs/fixes9d-2-closed-loop-timeouts.md), which the docs recommend, got no extension.

**Decision.** A call is a job's if it sets `bulk`, or if over 32 calls of its class without `bulk` have had to wait, among those submitted in the same half second or an adjacent one.
While it waits, its default timeout counts from the last result of such a call. The one other extension is for a read without any response.

The rule looks at what happened to the calls, and not at the pattern of their submissions. It replaced a detector of bursts, closed loops, overflows and outages, which missed another job
after each of four repairs, and had 173 lines of Go instead of 57.

| Case | Required | Why the rule gives it |
| --- | --- | --- |
| A job at once (`noisy-neighbor`), in a closed loop (fixes9d-2), at a steady rate (fixes14a-1), gradually, or in pages | Succeeds | Many of its calls wait, or else the nodes keep up with it |
| The same beside an outage (fixes16a-2) | Succeeds | A call that is refused as `unavailable` neither counts nor prevents the count |
| The same after a pause (fixes16a-3) | Succeeds | The later calls count for themselves |
| A refused call beside a job, or 1 s before a rush (U80) | Ends after 10 s | Few calls around it have waited. Those with `bulk` never count |
| A read for a crashed cell beside slow reads (clients12-5), and writes beside those for one (clients12-6) | End after 10 s | As for an outage. `unavailable` also ends a job's extension |
| A few refused reads among many large ones | Succeed | A read that takes 2 s has waited too |
| A rush, or a steady overload (studio-2) | Ends after 10 s | It does not; see below |

These were tried or considered before, in this order:

| Option | Result |
| --- | --- |
| The timeout stops while earlier calls make progress, without a detector | Not built. Every sustained overload is such a queue, so its calls would wait for up to 15 minutes, which is U80 again. |
| Only `bulk` extends | Rejected earlier: four heavy callers of `noisy-neighbor` failed |
| A new call gives its turn to the oldest retry | Not built. It bounds a closed loop's waits, but new calls would be slow after a surge (OV-10), and beside a hot shard |
| More promotions per result | Not built. They prolong a surge, and in a closed loop the new calls still take the capacity first |
| Recognize a closed loop by its constant number of outstanding calls | Replaced. With independent arrivals that number rises by at least a tenth a second until calls fail, and falls afterwards |
| A burst covers every outstanding call of its class | The old rule. A write from 1 s before a rush took 30 s. Then a burst covered its own epochs of 100 ms, and the one before |
| An overflow of the limits makes a job | The old rule. In a steady overload of 14 s, 16,398 of 30,800 calls outlasted 11 s. Replaced by the next |
| An overflow only continues a burst | Failed: [a job at a steady rate](bugs/fixes14a-1-steady-job-loses-calls.md) lost a third of its calls |
| An overflow outside a burst makes a job | That job still lost 4,507 of 200,000 calls. The guess that an uneven epoch had hidden the overflow was wrong: counting overflows within bursts too, it lost 7,425 to 7,925 |
| An overflow covers only the calls up to a second after it | The cause of those losses. In a run that recorded their indexes, all were among the last 10,000, which came after the last overflow |
| A burst's overflow covers the next second too | Failed `TestRefusedCallKeepsTheDefaultTimeoutDuringAJob`: a write after a rush took 29 s |
| An overflow makes a job, which lasts while its rate does, except in an outage | Failed: [beside an outage, and after a pause](bugs/fixes16a-2-steady-job-beside-an-outage.md), 56,420 and 1,971 of 200,000 calls were lost |
| Every waiting call is a job's while over 256 wait | Not built. It is simpler still, but extends a lone refused call beside a job without `bulk`, and one from before a rush |
| A job is a chain of over 256 waiting calls with gaps under 500 ms | Not built. It misses a job in pages of 200, and two refusals a second would continue a chain for ever |

**What no client can decide.** A rush of players and a job that is submitted at once are the same calls at the same times. OV-1 requires that they wait and succeed, and CL-9 that
they end after 10 s. The same holds for a steady overload with progress and a job that submits faster than the nodes serve it. In both cases the job wins, and the clients keep OV-1.
The earlier detector kept 10 s for a steady overload below the client's limits. That was the same conflict decided the other way: a gradual job, which c57a456f completes, lost its calls.
So for all of this traffic the clients behave like c57a456f, and a caller who wants a bound sets a timeout.

The limit of 32 is a choice. Up to that many calls after a pause keep 10 s although they may be a job's last. 
The first version assumed that a node always serves such isolated calls. `TestCallsOfAClosedLoopSucceedWithDefaultOptions` then lost one call of about 12,000, in 3 runs of 300:
where most new calls succeed, a refused one is isolated, and the job's older retries take every promotion and token. So isolated calls have promotions of their own, which need no token
(`TestIsolatedRetryDoesNotStarveBehindThoseOfAJob`). That adds at most 100 attempts a second per class.
