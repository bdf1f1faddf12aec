# restore-3: an import failed if the first region had just lost its majority

- **Found by** a model testing the fix of operations-11 (`restore-3.py`). Promise OP-9.
- **Cause.** The import chose the shard for its catalog from one status, in which the leader had not stepped down yet, and then retried only that shard for 32 s.
- **Fix.** A leader counts only if a majority of its shard's replicas answer. A cell that fails during the read itself still fails the import, before any mint.
- **Cost.** None.
- **Test.** `TestImportSkipsLeaderThatHasJustLostItsMajority`.
