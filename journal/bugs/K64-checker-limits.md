# K64: the history checker's allowances

**Found by** a model reading the journal.

**Cause.** A recorded step of the generator's wall clock had no time, so it widened two limits for the whole history, calls before the step included.

**Fix.** The generator polls its clock every 100 ms, and records the last time before the step. Calls that had completed by then get the original limits. A run with a step stays invalid.

**Cost.** One optional field in a history. An older history is checked as before.

**Tests.** The case "expired early before a suspension" of `TestSearchMayLackOnlyListingsThatHaveEnded`, which fails without the fix, and `TestLastSteadyTimePrecedesTheClockStep`.

**Left as it is.**

- Sampling bounds the checker's memory above 256 MiB of calls, and hides no violation that was seen. Every write still counts, and the report gives the interval.
- A history lacks the balances at a leaderboard's `as_of`, so scores are not recomputed. `TestMergedSummariesMatchFullSort` compares the rankings with a full sort.
- The two histories with 16,532 and 83,947 violations are lost, so their cause stays an [inference](../history-check.md#a-suspended-machine).
