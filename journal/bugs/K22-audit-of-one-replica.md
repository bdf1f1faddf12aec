# K22: losses that one replica or a backup did not show

**Found by** a model reading the journal. Each case was reproduced by deleting records of a test shard, or by flipping a bit of a backup.

| Loss | Cause | Result |
| --- | --- | --- |
| A damaged base of `backup --base` | Only the size of a reused file was checked | Fixed: the command reads the whole base first |
| Keys of the partly expired bucket | Its count was dropped with its first expired key | Fixed from cluster version 3: the store deletes whole buckets, so the count stays exact |
| Two provenance records that cancel | Only sums were compared | Fixed: they are counted against the retained ledger and, from version 3, against a count in the ledger's header |
| A closed listing or trade | Nothing said which ones exist | Fixed: IDs are consecutive, so each one after the oldest pruning mark must be open or stored |
| Some keys of version 1 | That version recorded no count, and its hash depends on the order of insertion and covers expired keys | Open. One replica has nothing to compare them with |

**Also not found in one replica:** a drop's closed auction, a closed listing or trade of a shard that was upgraded from version 1 ([restore-1](restore-1-false-archive-loss.md)), a listing before the oldest mark or just before a restore, and cancelling provenance records from before version 3
whose ledger entries are pruned. The default `audit` compares replicas, and finds all of these. Comparing two replicas in every backup was rejected, because it
doubles the export and makes a backup fail when either of them does.

**Cost.** `backup --base` reads every byte of its base. Expired keys stay on disk for up to 70 minutes longer. The ledger's header has one more optional field.

**Tests.** `TestBaseMustBeIntactAndOfTheSameHistory` in `internal/operator/backup`. In `internal/operator/audit`: `TestLostKeyIsFoundUntilItExpires`, `TestLostProvenanceThatCancelsIsFound`,
`TestLostClosedListingIsFound`, and the expected failure `TestPartialLossOfVersion1KeysIsFound`.
