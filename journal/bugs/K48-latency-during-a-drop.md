# K48: bystanders wait over 150 ms during a drop (open)

**Found by** a model running `launch-day` at full scale (174, 373 and 135 ms) and `launch-day-cell` (199 to 262 ms). [The later runs](../launch-day.md#cluster-version-4-on-separate-machines) still miss at full scale, by less.

**One cause** reproduced in the load shedder's model. A node limited nothing until its event loop had been behind for 200 ms, so that one stall refused nobody. A burst of
2.75 times its capacity has by then queued 350 ms of work, and bystanders wait behind it. That fits the measured misses in a drop's first seconds, but was not shown on real nodes.

**That cause is fixed.** [The scheduler](../fair-scheduling.md) has no onset: it bounds the running cost at all times, and a drop's entries wait in a queue of their own.

**A starved host** was found late, and its node took the shards back. Nodes now [compare their withheld CPU time](../slow-nodes.md#leaders-on-the-fastest-hosts). The first tenths of a second of each episode remain, and a cell with two starved hosts.

**The handovers of 400 ms** equal `handoverTimeout`, so they probably failed and were cancelled. Six simulated pauses of 15 s under load had no write over 100 ms after the resume.

**Test.** `TestBurstOfADropDoesNotDelayBystanders` in `internal/service/server`. One machine's slow reads and a starved host depend on real CPU time,
which no model here has; their scenarios are `launch-day`, `launch-day-cell` and `drop-draw`.

[time-breakdown.md](../time-breakdown.md#the-full-scale-again) has the runs on hosts that withhold much CPU time, on which the full scale still misses the limit.
