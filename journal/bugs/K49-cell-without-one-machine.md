# K49: a cell of three is slow while one machine is down (open)

**Found by** a model testing at full scale: a p99 of 180 to 360 ms until the machine was back. That run was not repeated.

**Cause.** The other two machines take over its work, and every commit needs both. So a stall of either delays every shard, where a third replica would hide it.

**The first part is gone.** In one run of `launch-day-cell-kill` with the node down for 16 s, the p99 of those seconds was at most 77 ms after the kill's own second
([fast-failover.md](../fast-failover.md)). The survivors also no longer refuse requests during a stall.

**Not fixed.** A write cannot be acknowledged from one disk, so a cell of three has no remedy for the second part. A cell of five keeps a spare replica.

**Test.** The expected failure `TestCellWithoutOneMachineHidesAShortStallOfAFollower` in `internal/lab/simulator`: a follower's pause of 200 ms delays no write beyond 150 ms with three
machines, and one by 201 ms with two. `TestCellOfFiveHidesAStallWhileOneNodeIsDown` shows the remedy.
