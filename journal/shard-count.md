# The shard count of a new region

## The problem

A region grows by moving whole shards, so the default of 6 allows 6 cells, and the goal of 600 machines is 40 cells a region. The target was a default world that can grow that far
and is no dearer while it is small. **It is missed:** a region reaches 40 cells only if `init` gave it 40 shards, which `--max-cell-count 40` does.

## What shards cost

`sunreach bench one-cell --set world.shards_per_cell=N --set duration=15s`: 30,000 writes/s with their reads, on 8 CPUs of a shared machine. Each figure is one run, and the later build has other changes to apply and the index.

| Shards | CPU per write, µs | The same, later | Baseline p99, ms | Messages per write |
| --- | --- | --- | --- | --- |
| 6 | 72 | 68 | 47, 45 | 0.24 |
| 40 | 102 | 103 | 59, 50 | 0.75 |
| 80 | 127 | 114 | 60, and a run that the machine disturbed | 0.80 |

The difference between 6 and 40, from two profiles, in µs per write. We had expected Raft and the channels to be most of it. They are an eighth.

| Part | 6 shards | 40 shards | Likely cause |
| --- | --- | --- | --- |
| Apply | 14.6 | 22.1 | An entry has 9 commands instead of 60, so prefetching hides less. Nearly every transfer becomes a batch of one message. Totals and prices have a row per shard and asset |
| Raft, frames and the outbox on the event loop | 1.6 | 5.4 | An entry, an append and a response for each shard and round |
| Checkpoints and flushes | 3.9 | 7.7 | Those rows again |
| Event streams | 3.5 | 6.1 | A poll for each shard |
| Leaderboard summaries and feeds | 1.3 | 3.5 | A top 100 for each shard |
| Totals for `/metrics` | 0.3 | 1.9 | A scan for each shard |
| All the rest | 43 | 54 | Allocation, collections, scheduling and reads, each 1 to 3 more |

## Options

| Option | Result |
| --- | --- |
| 40 shards by default | Rejected: every small world would pay 45% |
| One log for the shards that share a leader | Not built: it removes the second row, 4 of the 33 µs. The rest follows from 40 separate states |
| Tune the per-shard parts | Not built: removing all growth of the last three named rows would leave 40 shards 39% dearer than 6 |
| Split a shard | Not built. It is the only design that meets the target. An object's ID names its shard but not its player, and a listing must stay with its seller, so every module, the channels' order, cursors and feeds need a rule for the child |
| New shards only for accounts above a limit | Not built: it never divides the existing players' load, and account numbers need not grow |
| Keep 6 per cell, and state the price | Chosen. `init` takes the largest planned size and prints each region's limit, and `add-cell` warns of a cell that can get no shard. A studio that has outgrown a region can also [add a region](added-regions.md) in the same site for its new players |

## Looking for cheap cuts

A later pair had 67 and 107 µs per write. The difference of their profiles has no part that a small change removes. Shares of the 40-shard profile that the 6-shard one lacks:

| Part | Share | Verdict |
| --- | --- | --- |
| Apply of smaller entries | 8.7% | Follows from separate states |
| Flushes and checkpoints | 4.1% | Likewise |
| Totals for `/metrics` | 2.4% | A scan of each shard's assets |
| Acknowledgements: 0.30 per write instead of 0.07 | About 2% | One per channel and second would remove them, but they carry the hot key's congestion signal and open the windows |
| Event streams' polls | 1.4% | Already every 80 ms instead of 50; that gain was not measured by itself |
| Leaderboard summaries | 1.4% | A longer interval would delay every leaderboard read that has a token |
