# Changes of leader in a healthy cell

**Problem.** On a quiet machine of 32 cores, `many-clients` had 9, 11 and 13 changes of leader in 30 s without a fault, where c57a456f had none. The drop's second had a write p99 of 67, 114 and 107 ms, against 104, 54 and 65.
Those runs kept no logs. The ones below are smaller, with 1.2 million players, on a machine that other work loaded heavily. They show causes, and are no comparison of latencies.

| Cause | Evidence | Change |
| --- | --- | --- |
| A node's own work read as [withheld time](slow-nodes.md#leaders-on-the-fastest-hosts) | During the seeding, nodes with two processors measured up to 47%, and handed their shards on. Those returned after the backoff: all 15 changes of that run were such returns, in seconds 0 to 5, and none was in the drop's region | The process's CPU time per processor during a sleep is subtracted from its lateness. The seeding then measured up to 23% and 19%, in two runs |
| A burst met the shortest [timeout](fast-failover.md#detection-again) | In one drop's second, a node lost its shards after a silence of 47 ms; it ran again 13 ms later. Both peers had just been 16 to 25 ms late themselves, but the usual lateness needs 750 ms to rise | The margin is at least three times the greatest lateness of the node's own timers in the last half second, up to 45 ms |
| A node seconded a suspicion across a cut link | A tester, a model, cut one link while all nodes paused for 10 to 45 ms: 12 to 20 changes in 25 s, and seconds of up to 480 ms. The ends of that link always suspect each other, so the third node decided alone, and counted its own pause as silence | It seconds only a suspicion that began after its last frame from that peer, and only after running for 10 ms since its own pause. Three runs then had no change and at most 76 ms; one beside them without the fix had 20, and 421 ms |

## Cost

The event loop reads the process's CPU time at most 500 times a second, and once more after a late wake-up. `BenchmarkSlowHost` gives the mean worst second in ms, from two seeds:

| Limit of the burst's margin | `stalls` | `stalls_jitter` | `stalls_noisy` | `jitter` | `power_loss_beside_starved` |
| --- | --- | --- | --- | --- | --- |
| No such margin | 78 | 98 | 114 | 98 | 137 |
| 30 ms | 78 | 106 | 120 | 105 | 132 |
| **45 ms** | 78 | 102 | 124 | 100 | 132 |

30 ms would not have covered the observed silence. The change to seconding left the first two columns as they were, and gave 131 in the last.

## What remains

- **The changes of leader do not explain the drop's second.** A run without any of these changes had 274 ms there, and no change of leader in that second. The control run of c57a456f was spoilt by other load. Whether [the shorter rounds](spare-cpu-rounds.md) are the cause, or three runs a side are too few, is open.
- Where all nodes share a saturated machine, as during the seeding, they do withhold time from each other, unevenly. Shards still move then, and return 10 s or more later. Two runs with the first change had 3 and 7 changes of leader, against 15 and 7 without it.
- A run with all three changes had no change of leader through the drop's second. From that second on it was overloaded, with 17 changes, while the machine's other load rose. The next two runs, one of them c57a456f's, were overloaded from their start. So the changes have no valid comparison yet.
