# restore4-8: a restore after a halt created gold

- **Found by** a tester, a model.
- **How it showed.** `restore archive.toml` exited with 0, and the new world had 201 of 101 gold.
- **Cause.** A halted leader started a new chain from its rewound state, and the restore checked nothing.
- **Fix.** A halted shard starts no chain and uploads no checkpoint, so the default time precedes the loss and the pruning keeps it. The restore compares the channels of all replayed shards, which also covers a shard that has yet to halt, and the archives of earlier releases. It warns if one shard ends over 5 s before the others. The restore of a backup with a halted shard fails after writing the world.
- **Test.** `TestHaltedShardAddsNothingToTheArchive`, `TestInconsistentShardsOfAnArchiveAreRefused`, `TestCellOnItsInitialDirectoriesAgainHalts`.
- **Cost.** The restore keeps every shard's outbox in memory until the end.
