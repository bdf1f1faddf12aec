# K31: no recovery after a surge (partly fixed)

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

**Still open.** Recovery within 5 s is not shown. In one cell on a shared machine, the write p99 was 131 ms in the third second after a surge, with no violation. It then rose to 1.3 s while
the nodes got less CPU, and the run was invalid. That has no deterministic test: the shedder's model recovers (`TestSlowNodeKeepsTheTargetLatencyAndRecoversUnderLoad`), and no model has
real CPU costs. The scenario is `launch-day-surge`.

**Not taken over.** The unreleased work also limits the searches that a lagging index relays, which had 18% of the CPU in a surge at full scale. They did not show in this cell's profile,
and a limit makes the other searches incomplete.
