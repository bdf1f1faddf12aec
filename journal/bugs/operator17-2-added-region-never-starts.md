# operator17-2: an added region whose machines never start cannot be given others

- **Found by** a tester, a model. Also in c57a456f.
- **How it showed.** After `add-region` with three wrong addresses, `restore --region` said "the archive has no state of shard c/0", and no other command helped. Backups, audits and other regions' restores failed from then on.
- **Cause.** The genesis is bound to the first nodes' directories, and only a whole restore wrote another.
- **Fix.** A restore of cells gives a genesis to each shard of an added region of which no archived object proves an entry. The usual comparison of channels refuses it if any shard has heard from it.
  A shard may still have run unheard, as in an isolated region, so the genesis begins a new life and a new epoch like every restored shard. Its catalog is the oldest of one survivor's and the replayed shards', once all survivors have reached that.
- **Failed first.** Marking the history as missing, as for a replayed shard. The replicas stayed in `copying_history`.
- **Rejected.** Keeping the genesis in the world directory and repeating `add-region` with other machines. Nothing there shows that the first nodes never ran, and it would need the restore's fence and comparison a second time.
- **Limit.** It needs an archive, like every restore of cells.
- **Test.** `TestAddedRegionThatNeverStartedGetsOtherMachines`: twice in a row, after a catalog update, and together with the region that has the catalog's shard.
- **Cost.** Up to three listings per lost shard of an added region.
