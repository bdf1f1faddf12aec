# operator12-3: a restored cell without its history blocked the catalog commands, `import` and `bulk`

- **Found by** a tester, a model, on real processes.
- **How it showed.** While the restored first region fetched its history, they failed for every region with "already past cut_timestamp".
- **Cause.** They read the catalog by an export of one shard. Every capture refused a replica that lacked history, and the cut ignored the time of a node without a ready replica.
- **Fix.** An export without history captures the live state of such a replica, and the cut counts a leader's time. Reading another shard's catalog instead could miss an update. A node of c57a456f still refuses.
- **Test.** `TestCatalogIsReadFromARestoredCellThatLacksItsHistory`.
- **Cost.** None.
