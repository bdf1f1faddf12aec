# backup-11: finalizing stalled a world with many frozen players

**Found by** a model testing backups and upgrades, with `backup-11-finalize-stalls-on-freezes.py`.

**Symptom.** With 300,000 frozen players and 24 shards, a buy took 5 s and a node grew to 1,800 MiB.

**Cause.** Leaving version 1 sent every freeze to every shard, in one entry.

**Fix.** A frozen player creates no escrow, so an upgrade to version 3 tells only the shards that have some: those that the player's holds name, and those that [report an offer](K16-offers-of-version-1.md).
Pacing the broadcast would have kept its 7 million records.

**Cost.** A freeze of version 1 reaches a trade a round trip after the finalization, instead of one way. **Test.** `TestUpgradeSendsFreezesOnlyToShardsWithEscrow`.
