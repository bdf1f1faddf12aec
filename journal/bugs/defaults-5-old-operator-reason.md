# defaults-5: a player token read the reason of an operator's grant from before version 4

- **Found by** a model that checked the defaults.
- **Cause.** Only version 4 marks an entry whose reason is an operator's, and no shard has recorded when it reached that version.
- **Fix.** For a player token, the node asks the shard's trail whether an unmarked mint or sink has an action of its caller at its timestamp. It caches the answer by subject. A cache by subject and reason was built first, and [stalled cells](fixes7d-2-ledger-reads-scan-the-trail.md).
- **Rejected.** Hiding every reason from before version 5 would hide `loot` in each upgraded world.
- **Open.** Version 1 had no trail, so nothing tells its operators' grants from loot. A subject that had both roles before version 4 is judged by the first entry that a node sees. The ledger's retention ends both. `TestGrantOfAnOperatorHasAMarkedReason` has the expected failure.
- **Test.** `TestFinalizeUpgrade` reads a grant of version 3's binary with a player token.
- **Cost.** One seek in the trail for each node and subject whose entries a player token reads.
