# Bounding the state between two checkpoints

**Problem.** Checkpoints came by time and by log size, and a replay's by log size. An item update is about 25 bytes of log and 2 to 5 KB of history, which only a checkpoint frees.
So 13 MB of items took a node past any cap, also at each start, and a checkpoint past Pebble's largest batch of 4 GiB ([limits4-9](bugs/limits4-9-item-updates-exhaust-memory.md)).

**Decision.** The state measures what it has produced (`State.GetUnwrittenBytes`), at the four places where anything is kept for a checkpoint: the ledger's pages and item records, the batch of
archived and deleted records, the outbox, and changed rows. That covers each command, message and timer, whatever its size. No result depends on it, so it needs no cluster version.
`replication/unwritten_state.go` has the three steps: an early checkpoint, the refusal of costly writes, and a pause of the apply.

| Option | Outcome |
| --- | --- |
| Charge commands by an estimate, at admission | Not built. It does nothing for followers, messages, timers or an old log, and each new operation needs an estimate |
| Only pause the apply | Bounds everything, but stops a shard's other writes for each checkpoint. It stayed as the last step |
| Shrink the entries under pressure | Not built. The queue is fair between keys, and a job has hundreds, so a bystander would wait behind them and be shed |
| Split a large checkpoint into several batches | Not built. A checkpoint must be atomic, and the store has no log. It would not bound memory either |
| Count changed rows in full | Not built. They take memory only while their one shard is written, and by estimate a normal load would have reached the limit. Rows count a quarter, in units of 256 bytes |
| Check the limit only between turns | Not enough: a turn has 512 KiB of log, which is 100 MB of such history, on each shard. A turn now ends early too |

**A wrong guess.** The first version kept the live job at 1.3 GiB, so the replay seemed safe too. But a replay is always at the last limit, and Pebble queued another 256 MiB of large batches.
Peak resident memory while three nodes replayed a log that c57a456f had written until it passed 5 GiB (one run each, two processors per node, a busy machine):

| Version | Peak |
| --- | --- |
| Pause at 384 MiB | 2,182 MiB |
| A replica that is behind pauses at 192 MiB, and one shard is checkpointed from 96 | 1,793 MiB |
| A large batch also waits while the store has 48 MiB unflushed | 1,353 MiB |

**Cost.** An addition for each ledger page, item record, message and first change of a row, and two bytes of a row's padding. Loads that stay under 192 MiB checkpoint as before.
`BenchmarkApply/mixed`, alternately on a busy machine, took 2,911, 3,194 and 2,878 ns before, and 2,941, 2,714 and 3,387 after: no difference that such noise can show.

**Other sources,** on one shard with items of the largest state: 400,000 updates of single items peaked at 1,090 MiB, and 6,000 cancelled trades of 100 items at 1,172. The largest peak of any case was 1,688 MiB, with three processors.

**Limits.** One entry is never divided, so it can exceed the limits by what it produces: about 10 MB of updates or mints, or what its commands move of the live state.
The job still competes for the CPU: with two processors per node on a busy machine, other writes took 52 ms at the median, 158 ms at the 90th percentile and at most 0.8 s while it ran, against 3 ms before.
A write of a single item is never refused, so a flood of those meets the pause.
