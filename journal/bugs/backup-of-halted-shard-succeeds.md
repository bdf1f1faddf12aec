# `backup` reported success for a world with a halted shard

- **Found by** a model reading the operator's tools, and reproduced on real nodes. Only `restore --verify-only` reported the halt, so a scheduled job could replace the last usable backup.
- **Cause.** A halted replica counts as ready.
- **Fix.** The command keeps the backup, which has the other shards' latest data, and fails with the halted shards' names.
- **Cost.** One more status request to each node.
- **Test.** `TestCellOnItsInitialDirectoriesAgainHalts`.
