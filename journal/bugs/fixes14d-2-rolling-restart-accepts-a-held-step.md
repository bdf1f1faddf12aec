# fixes14d-2: a rolling restart accepted a held wrong step of under 4 minutes

- **Found by** a tester, a model, on real processes.
- **Symptom.** A cell held a wrong step of 120 s. After its nodes had restarted in turn, it sold a drop up to 76 s early.
- **Cause.** A new process continued its cell's time only if its clock was over 4 minutes from it. Version 5 holds smaller steps without limit too, and the fix of [fixes13a-1](fixes13a-1-restarted-nodes-adopt-a-wrong-time.md) removed the correction that had covered them.
- **Fix.** From cluster version 5, a new process whose clock is off while a peer reports a held step continues from its accurate interval's lower bound, and holds the step too. Peers now report steps back as well, and a report counts until 2 s after the first accurate round. Only the own cell's clocks make that interval, so no other region moves it.
- **Built and undone.** Adopting the cell's time at any difference of over 500 ms also changed the start of a single wrong clock, which two tests of `clock_delay_test.go` specify. The next version undid a `clock accept` just after a start, which `TestLedgerRecordsClockStepsButNoDowntime` showed, so a process that has held or accepted a step ignores the reports.
- **Tests.** `TestRollingRestartKeepsAShortStepHeld`, for steps in both directions; `cut_region_follows_wrong_step.py --one-cell --rolling-restart`.
- **Cost.** A node that holds a step back reports it to its peers. A restart renews the minute for which that node holds a right step.
- **Limit.** A node that restarts while it hears only one peer of two has no accurate interval, and keeps its own clock. If most of a cell starts that way, it is [U21](U21-wrong-date-under-four-minutes.md).

**fixes16a-4.** A tester, a model, stepped the three clocks by 120, 121 and 122 s and restarted the nodes 6 s apart, and a drop sold 52 s early. `isStepHeldByPeer` needed a peer's step to match the node's own.
Now any step that a peer holds is enough. The other conditions remain: the interval is accurate, and the node's clock is over 500 ms outside it. So a cell with right clocks never reaches the rule,
and the node only moves its own vote to the time that a majority of its cell already has. No refusal and no bound changes. `TestRollingRestartKeepsAShortStepHeld` has three sets of unequal steps, which all failed before.
