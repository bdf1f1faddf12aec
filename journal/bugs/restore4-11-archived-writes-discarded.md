# restore4-11: `restore --region` discarded seconds of archived writes

**Found by** a tester, a model: three cells failed at 0, 0.1 and 3 s, and the third lost all 67 acknowledged mints that the script checks.

**Cause.** As in [restore4-1](restore4-1-two-cells-refused.md), the second cell went back to the first's end. The third depended on the discarded entries, and followed.

**Fix.** [The greatest closed cut](../cell-restore-cuts.md). A dependent shard now ends just before its first dependent entry, not at the other shard's time. The script loses 0 of 67.

**Tests.** `TestSelectCutsKeepsEveryEntryWhoseDependenciesAreKept`, and `TestRestoreDiscardsOnlyArchivedEntriesThatDependOnLostOnes` on real processes.

**Cost.** That of restore4-1.
