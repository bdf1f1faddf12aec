# pauses-3: the latency of `get_drop` showed a player an unannounced drop

**Found by** a model testing pauses, with `pauses-3.py`.

**Symptom.** `drop_not_found` took 208 ms for an unannounced drop, and 4 ms for an unused ID.

**Cause.** The node hid the drop only after it had read every bucket and every auction's shard.

**Fix.** For a player it reads only the creator until that shows the drop as announced. `watch_drop` begins with such a read. The script measured about 4 ms for each.

**Cost.** The first player's read of a drop on each node takes one more round trip. Players and services no longer share a refresh, so a drop's shards get up to twice as many.

**Test.** `TestPlayerReadsOnlyTheCreatorOfAnUnannouncedDrop`.
