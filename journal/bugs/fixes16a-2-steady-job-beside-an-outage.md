# fixes16a-2 and fixes16a-3: a steady job loses calls beside an outage, or after a pause (open)

- **Found by** a tester, a model, of [the fix for steady jobs](fixes14a-1-steady-job-loses-calls.md). c57a456f's Go client lost none in either case.
- **How it shows.** With 4% more calls for a region that was down, 42,468 and 87,275 of 200,000 local mints failed, although others kept succeeding. After one pause of 1 s, about 3,000 failed in two runs of three.
- **Cause, by reading.** `countOverflow` ignores every overflow once 256 calls a second are unavailable. `finishInterval` ends an overflow when the rate falls, although its backlog remains.
- **Not tried.** Leaving only the unavailable calls out of the count, and ending a job when its backlog is empty. It has no expected-failure test.
