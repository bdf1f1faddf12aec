# K48: bystanders wait over 150 ms during a drop (open)

**Found by** a model running `launch-day` at full scale (174, 373 and 135 ms) and `launch-day-cell` (199 to 262 ms). Neither was run again.

**One cause** reproduces in the load shedder's model. A node limits nothing until its event loop has been behind for 200 ms, so that one stall refuses nobody. A burst of
2.75 times its capacity has by then queued 350 ms of work, and bystanders wait behind it. That fits the measured misses in a drop's first seconds, but was not shown on real nodes.

**Not fixed.** An earlier onset trades this for refusals after short stalls, and needs measurements on quiet machines. Every answer is right; only time is lost.

**The handovers of 400 ms** equal `handoverTimeout`, so they probably failed and were cancelled. Six simulated pauses of 15 s under load had no write over 100 ms after the resume.

**Test.** The expected failure `TestBurstOfADropDoesNotDelayBystanders` in `internal/service/server`. One machine's slow reads and a starved host depend on real CPU time,
which no model here has; their scenarios are `launch-day`, `launch-day-cell` and `drop-draw`.
