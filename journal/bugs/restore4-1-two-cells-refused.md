# restore4-1: two cells that failed within 200 ms could not be restored

**Found by** a tester, a model: two cells of a protected region were killed 100 ms apart, and `restore --cell` refused although the archive had every entry.

**Cause.** Lost shards of a region whose logs ended within 200 ms shared the earliest end. A standby within a region releases messages by the watermark of the sender's cell, so a survivor had applied entries that this discarded.

**Fix.** The restore takes [the greatest closed cut](../cell-restore-cuts.md), from the shards' channels. It has no tolerance.

**Test.** `TestSelectCutsKeepsEveryEntryWhoseDependenciesAreKept` compares 400 random exchanges with a search that knows each entry's dependency.

**Cost.** A shard whose cut is lowered is replayed twice, which under load is most of a lost cell's.
