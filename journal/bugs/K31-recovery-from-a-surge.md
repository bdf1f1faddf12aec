# K31: no recovery after a surge

**Found by** a model running `launch-day-surge` at full scale: the p99 stayed at 110 to 310 ms for the 15 s after it.

**Cause of one part.** The load shedder measures the wait for the CPU. When responses exceed the link to a client, the CPU is idle, and a stream queued 32 MiB of them. That is seconds of
latency, for its writes' answers too, and it drains only with the link's spare capacity.

**Fix,** from the [unreleased work](../../experiments/shard-workers/README.md). Once a stream's writer has spent 250 ms on one set of responses, reads beyond 1 MiB behind it get `overloaded`.
A constant 1 MiB would refuse one batch of large inventories on a fast link.

| Reads fill 60% of a link of 10 MB/s, after a surge of three times that. Time until latency is normal | Before | After |
| --- | --- | --- |
| The test, in simulated time | 10.5 s | Under 3 s |
| The Go client over gRPC with a scripted backend, a surge of 15 s, one run each | Not in the remaining 25 s | 6.8 s, with the client's retries |

**Cost.** A client that stops receiving for 250 ms gets `overloaded` for reads sooner, and retries them. Writes are not refused by this. No format changes.

**Tests.** `TestStreamRecoversFromASurgeThatSaturatesItsLink`, which fails without the fix, and `TestBurstOfLargeReadsOnAnIdleStreamIsServed`, in `internal/service/server`.

**Not taken over.** The unreleased work also limits the searches that a lagging index relays, which had 18% of the CPU in a surge at full scale. They did not show in this cell's profile,
and a limit makes the other searches incomplete.

## The other causes

A model ran one cell on three cores of a shared machine. Every run that exceeded the capacity was invalid, because the generator lagged, so counts mean more than latencies.
Four further runs were already overloaded before their surge, and are left out. In one valid run the surge caused no refusal, and `recovery_seconds` was still 9:
single seconds had 52 and 68 ms against a baseline of 30. No run had a violation.

| One run each | Clients | Normal writes/s; surge | Back at the normal rate after |
| --- | --- | --- | --- |
| `overload-recovery`, which has no retries | The default | 25,000; 16 times | 1 s (`recovery_seconds` was 2) |
| `launch-day-surge` | The default | 13,200; 3 times | 2 s |
| The same, with `max_attempt_count = 1` | 24 | 15,200; 3 times | 1 s |
| The same, with retries | 24 | 10,400; 4 times | 8 s. For 7 s the cell served twice that rate, with a write p99 of 440 to 750 ms |

The second run's profiles and metrics showed no leak and no lasting queue in the nodes. Three things outlast a surge:

1. **The clients' refused calls.** Each client keeps up to 16,384, and an answered retry returns its token, so retries take all spare capacity until none is left. New calls wait behind
   them, or are refused and join them. That takes the backlog divided by the spare capacity, which can exceed the calls' timeout.
2. **Leaderships.** A saturated node is classified as `slow`, and then leads nothing for 15 s, or longer after a repeat. That happened in all three runs of `launch-day-surge`, and in the last
   one it lasted for over 20 s after the surge. Other processes competed for the cores, so the verdicts may have been right.
3. **Larger inventories ([K30](K30-aged-world-refuses-requests.md)).** At the same request rate, the cell sent 98 MB/s before the surge and 152 MB/s after it. A run without a surge went from
   93 to 153 MB/s in about as many writes. So the baseline is that of a cheaper workload.

Which of them caused the miss at full scale is not known.

**Failed attempts** at the first, in virtual time. The node serves 1,000 writes/s, and the normal load is 600.

| Client | The node's queue is short again after | Calls that end as `overloaded`, of 36,000 |
| --- | --- | --- |
| Unchanged | 13 s | 4,251 |
| An answered retry does not return its token | 0.2 s | 7,778 |
| `MaxRetryQueueLength = 1` | 0.1 s | 9,509 |

Both fail calls for which the node has capacity. Without the returned token, 8,944 of 10,000 writes failed after a refusal of only 500 ms by an otherwise idle node; none does now.
That is worse than the bug. Its one usable run with real nodes, which got only 2 to 2.5 cores, did not recover either.

**The first is fixed** by [the scheduler](../fair-scheduling.md): a retry of a call that is 250 ms old is bulk work, which nodes serve with spare capacity only. That paces retries by latency, in one place.
`TestNodeRecoversFromASurgeWhileClientsRetry` in `client` runs the real client against a modelled queue, in virtual time, which recovered after 13 s and now does within 1 s.

**The second is fixed** by [ending the backoff with the surge](../slow-nodes.md#slowness-that-the-load-causes), with tests of the comparison and of the transfers. It has no test from a surge to its recovery, because the simulator has no CPU cost. Saturated links were tried in its place. From 60 kB/s nothing was saturated. At 25 and 30 kB/s the cell lost its leaders,
and had not finished its writes 30 s later. That was not examined: the simulator has neither the node's load shedder nor the clients' retry budget, so it does not show this bug.
