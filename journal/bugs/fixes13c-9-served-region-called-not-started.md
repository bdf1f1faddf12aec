# fixes13c-9: `archive show` called an added region that had served "not started"

- **Found by** a tester, a model, on real processes.
- **How it showed.** With damaged manifests it exited with 0, and the restore did not name the object.
- **Cause.** A shard without a readable chain counted as unstarted.
- **Fix.** Any object whose name proves an entry by the cut puts the shard into the cut, so both commands fail and name the damage. A shard without entries is described as that, with both possible causes.
- **Test.** `TestAddedShardWithEntriesIsNeverOmittedFromACut`.
- **Cost.** Three listings for each added shard without a chain.
