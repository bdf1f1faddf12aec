# A node that stepped down as too slow won the next election

**Found by.** A model fixing K2, whose change gave `TestNodeThatLosesPacketsGivesUpItsShards` other random draws.

**How it showed.** With 10% packet loss, the node stepped down at 7.06 s and led the shard again at 7.57 s.

**Cause.** It campaigned about 200 ms after stepping down, and its followers only after 400 ms of silence. The delay for unfit nodes did not cover an impaired one.

**Fix.** An impaired node campaigns 300 ms later, as a draining one does.

**Cost.** If only an impaired node can win, the election takes 300 ms longer.

**Test.** Seed 0 of that test fails without the fix. Of 400 seeds, 5 missed its 3 s limit before and 3 after. Before the change for K2, 2 of 400 missed it.

**The remaining misses.** Later changes gave the seeds other draws, so we ran 1,500 at 10% loss. Eight missed the limit, and in each the node had given up its shards by 3.35 s.
The verdict follows the [documented rule](../../docs/network.md#a-nodes-condition), which needs two ended stalls on every path and then three windows. The test's limit is in the tail of that random time.

| Seeds | What took the time |
| --- | --- |
| 1356, 1002 | One path had its second loss late. In 1002 the verdict came at 2.5 s, and a handover was still under way at the limit |
| 87, 934 | Overlapping losses kept one path delayed, which counts as slow, while the other path stalled. Each rule saw one good path |
| 429, 646, 654, 957 | Repeated retransmissions held one path for 0.7 s or more, and a stall counts when it ends. In 646 a handover timed out too |

Counting a peer's overdue report as a delay left 5 misses. We did not keep it: a report can also wait for a follower's log write, which would count slow disks against their leader again.
Letting a recovering node campaign last changed nothing. No rule meets a fixed limit for every seed, because the retransmissions have no bound.
