# reader-3 and reader-4: a drop was `open` and unmarked after a control by a shard that the read did not ask

- **Found by** a model testing the fix of [engine-1](engine-1-drop-read-lacks-control.md), on real processes. Promise G6-1.
- **Symptoms.** With a region's second cell cut off, 5 of 7 reads missed its cancellation. Without a fault, 20 of 689 reads were `open` just after the same player got `drop_paused`.
- **Cause.** That fix asked one shard of each region, but any shard decides a control.
- **Fix.** Until a drop has ended, a read asks every shard. Afterwards it asks one of each cell: only a cancellation is left, buyers get a rejection either way, and its result waits for every shard that it reaches.
- **Cost.** While a running or scheduled drop has viewers, each node reads every shard up to 20 times a second for players, and as often for services. The read takes a second round trip, and is `stale` while any shard has no leader.
  In one run of `launch-day` each, the traffic between regions rose from 198 to 249 bytes per write. Three alternating runs showed no difference in CPU time, and the host's noise hid any in latency.
  On a busy machine with 24 or 48 shards per region, viewers cost about twice the CPU. `list_drops` with 100 open drops took 3.5 to 4.6 times as long, and slowed other writes on its node 2 to 3 times.
- **Test.** `TestGetDropNoticesAControlOfAnyShard`.
