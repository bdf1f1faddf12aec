# `sunreach switches` called a region unreachable after one incomplete read

- **Found by** `TestAnyRegionStopsAnExploit`, once, at a load average of about 200 on 32 cores. The command reached both sides of a cut, and printed `europe` as unreachable.
- **Cause,** by reading, since the run kept no log. A node waits 1.5 s for each shard, and the command took the first direct answer as final. One election or stall is enough. A failed connection would have looked the same.
- **Fix.** It reads up to three times while the region's own node answers without all of its shards. That test is unchanged.
- **Cost.** Up to 3 s more for each region that has a shard without a leader.
- **Test.** `TestReadOfSwitchesIsRepeatedWhileItLacksAShard`.
