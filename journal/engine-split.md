# Splitting the engine

## Problem

`shard.Engine` had 47 fields and 142 methods, and its `leader` and `replica` types reached into all of them. Each fix had added a file of methods. None of it could be tested
without the simulator, and the next step for the tail latency, a serial queue per shard, needs to know which data a turn may touch.

## Options

| Option | Verdict |
| --- | --- |
| Merge `experiments/shard-workers`, which has this split on 7db0073 | Rejected. It deletes nine files to which later fixes had added 198 lines, and git takes the deletion silently: full disks, mint costs, lost routes and old disks |
| Split and add the serial queues in one step | Rejected. The queues change every schedule, so nothing could show that the move itself lost no behavior |
| **Move the current code along that patch's boundaries, and change no behavior** | Chosen |

The patch left the check for lost entries and the dating of buys in the engine. They became `divergence` and `buydate`. The router knows the second only as two hooks, and
the worker knows a drop's creator only as the owner of a `queries.TargetLookup`.

## Result

| Type | Fields | Methods |
| --- | --- | --- |
| `shard.Engine` | 19 | 52 |
| `router.Router` | 18 | 71 |
| `sequencer.Sequencer` | 24 | 39 |
| `worker.Worker` | 7 | 25 |
| `divergence.Check` | 10 | 17 |

The simulator hashes the time and contents of every frame and answer. That hash was equal before and after for each of 60 seeds. Two orders did change, and none of those seeds
showed it: at the end of a term, postponed reads return to the router before the unconfirmed ones, and a tick expires forwarded calls before the date check instead of after.

A call now has its decoded header, about 90 bytes more. A leader had decoded that up to four times for one write.

## A regression

After the split and the other changes of version 4, `transfer-peak` at scale 0.05 made 829,000 to 845,000 writes/s, against 851,000 to 893,000 for 959f11a. The event loop is the limit there. It had two new costs:

| Cost | Fix |
| --- | --- |
| An entry's time is now always an interval, so the leader decoded every arriving message to look for a bid near an opening. Found by reading | It first asks whether any drop can open within the interval |
| The router decoded the header. I had expected one decoding to cost less than two, but `Submit` grew from 23–25% of the loop's CPU outside apply to 28%. The likely cause is the wait for the command's cache lines, which another thread has written | The server goroutine decodes it, right after it has encoded the command. `Submit` no longer loads the command, and has 20% |

The shares are from one 8 s profile of each build, and two of 959f11a, on an overloaded machine.

`launch-day` with seed 2, in six alternating pairs on a quiet machine, shows no change from the split. The worst bystander p99 was 66, 54, 32, 43, 40 and 43 ms for 959f11a,
and 50, 53, 39, 35, 70 and 38 for 120ebeba. The medians of writes per CPU-second were 988 and 973.

## A serial queue per worker

The loop still waited for each leader's apply and reads, and encoded every checkpoint. An `executor.SerialQueue` per replica replaced four mechanisms: parallel apply behind a barrier,
background apply for followers, parallel reads, and checkpoint steps on the loop.

| Design | Verdict |
| --- | --- |
| As in `experiments/shard-workers`: the sequencer proposes during a turn, and a new key skips its check | Not ported. Four later rules read the state while an entry is built or a write is admitted, and each would need a second path |
| **The sequencer runs only between turns.** A round that starts during one is proposed at its end | Chosen. There is one rule, and `Worker.GetState` panics if it is broken. A late proposal costs a frame and a log write of its own |

One cell at 30,000 writes/s, one run each on 8 CPUs of a shared and overloaded machine: 153 µs per write and a write p99 of 182 ms before, 146 µs and 124 ms after.
Status reports and the check for lost entries still block the loop until a turn's work ends.
