# K52: a batch of large mints stalled other players

**Found by** a model reading the list of faults, and reproduced on three nodes with two shards.

**Symptom.** During one batch of 2,000 mints of 1,000 unique items, another player's worst mint took 1.1 s in both of two runs.

**Cause.** Admission charged a write by its bytes, so one entry could mint two million items.

**Fix.** Each unique item that a write mints costs one unit, so an entry has at most three such mints. The worst mint then took 0.36 and 0.53 s, with a client that waits 0.1 s after a refusal, on an overloaded machine.

**Not changed.** Bulk rewards and compensations are charged correctly. A lower class for them would be a feature.

**Cost.** That batch takes 4.2 to 5.9 s instead of 1.2 s, because what waits for 100 ms is refused as `overloaded` and retried. The leader decodes each mint once more.

**Test.** `TestOneEntryHasFewLargeMints`.
