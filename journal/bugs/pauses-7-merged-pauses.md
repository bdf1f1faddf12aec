# pauses-7: an auction closed 10 s early in a region that missed two pauses and a trading outage

**Found by** a model testing pauses, with `pauses-7.py`.

**Symptom.** After a pause of 1 s, an outage of 12 s and a pause of 12 s, the region's `closes_at` was 9.9 s before that of the others.

**Cause.** A definition had only the sum of its pauses. Those that arrived together were taken as one period, which overlapped the outage.

**Fix**, from version 3. A definition has the periods of its ended pauses, merged as a set, and a shard adds each that is new to it.

**Cost.** Up to 64 periods in a definition. A shard that misses more pauses than that counts only the latest 64.

**Test.** `TestMissedPausesAroundMissedOutageAreAddedExactly`. The script passes.
