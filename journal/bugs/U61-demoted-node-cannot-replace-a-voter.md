# U61: a demoted node that returns cannot replace a second failed node (open)

- **Found by** a model reading the journal.
- **How it shows.** C is demoted, B fails, and C returns. A and C run, and serve nothing until B returns or is replaced.
- **No fix exists** while two promises hold: acknowledged writes survive one old disk ([G1](../../docs/guarantees.md#g1-durability)), and the cell serves after a voter's restart while the demoted node is down ([node-outages.md](../../docs/node-outages.md#what-a-cell-survives)).

Suppose that A and C acknowledge a write without B, which is only paused. Then C is cut off, B resumes, and A restarts on a copy of its disk from before that write. A and B now have exactly the state, and exchange exactly
the messages, of a run in which C never returned and A merely restarted. The second promise makes them serve in that run, so they serve in this one, without the write.

| Case that was examined | Result |
| --- | --- |
| C has not restarted, and so has forgotten nothing | The argument does not use C's disk or memory |
| C had caught up before B failed | The same, until B has stored that C is no longer suspended. The promotion takes a few more commits, so that window is some ticks long |
| A and C continue, and A never again trusts a suspension | Its old disk has forgotten that decision |
| Demote no node of three | It trades this outage for [K27](K27-restart-waits-for-absent-node.md) at every restart during the whole absence |
| `replace-node` for B | Safe, because B is never heard again. That is the documented way out |

**Test.** `TestDemotedNodeReplacesAFailedVoter` is the expected failure. A cell of five has no such limit.
