# One account per caller

**Problem.** Each guard against a caller had become a limiter of its own in `service/server`: a player's rate, open streams, a read-only subject's budget, buffered bytes, two decoding semaphores, running
queries and calls without a token. Three kept their own map of subjects, with their own rule for forgetting one. Charging by real cost and queueing fairly would have had to change all eight.

**Choice.** `service/limits` has one `Account` for each role and subject, and one table of limits by role. A limit is a maximum, a policy and an optional shared pool. The eight needed four policies:

| Policy | Used for | Why not the first |
| --- | --- | --- |
| Refuse what does not fit | Calls, streams, queries | |
| Refuse only when full | Buffered and batch bytes | A response that exists is already in memory, and one larger than the rest of the limit must still be sent |
| Wait in order | Decoding | A refusal would fail a valid large request because of another's |
| Evict the oldest | Calls without a token | Stalled calls must not block a health check |

The values, codes and messages are unchanged, and so are the guard tests, except for how one of them occupies the decoding pool.

| Option for an account's lifetime | Result |
| --- | --- |
| A value that looks its usage up under one mutex | A read-only batch stream checks its limit for each response, on the event loop, which would then wait for every other caller |
| Keep all accounts | Unbounded with millions of players |
| **Count open RPCs and reservations** | Chosen. Unread responses outlive their RPC, and keep the account. Only a player's rate outlives it, in an LRU as before |

**For the next step.** A new cost is a `Resource` and a row of the table. `Reservation.Add` corrects an estimate by what was really used, as `SendBatch` does now. A fair queue is another `pool`, in place of `waitInOrder`.
Every role has an account already, although game servers have no limit of their own.

## Cost

CPU per write of client and server together, in µs, in four alternating runs on 2 cores of a machine with a load of about 70. The noise exceeds any difference.

| Benchmark | Before | After | Allocations |
| --- | --- | --- | --- |
| `BenchmarkBatchedTransfer` | 2.69, 2.98, 2.98, 2.49 | 2.83, 2.84, 2.36, 2.71 | 1 and 1 |
| `BenchmarkUnaryWrite`, game server | 239, 184, 185, 138 | 180, 196, 160, 161 | 163 and 165 |
| `BenchmarkUnaryWrite`, player | 268, 198, 219, 149 | 277, 246, 206, 209 | 186 and 190 |

A game server's batch stream touches its account only when it opens. Admitting a unary call takes 0.7 µs for a game server and 1.2 µs for a player (`BenchmarkAdmitCall`, one run).

## Limits that were outside the table

A model that tested the release opened 16 exports with one `read_only` token, and the operator's was refused. Exports, item queries and watches had counters of their own, and queries one pool for all roles. Each now has pools by role in the table.
Game servers' watches reserve nothing, so their path is unchanged: the pools of the other roles add up to less than the node's limit.
