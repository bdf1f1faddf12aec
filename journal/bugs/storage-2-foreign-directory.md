# storage-2, core-9: a node modified another world's directory before it refused it

- **Found by** a model testing storage (`foreign_directory.py`), and with a damaged log by another (`core-9.py`). Promise RP-7.
- **Symptom.** A node started on the wrong data directory exited with "belongs to node=...", but had already added a log segment of its own
  cluster version and new manifest files. The owner, still on an earlier version, then refused its own directory.
- **Cause.** `storage.Open` opened the store for writing, repaired it and raised the log's version before replication read the identity record.
- **Fix.** `storage.Options.CheckOwner` reads the identity from a read-only store first. That also covers a foreign directory with a damaged log, which
  used to be set aside and taken over. If the store cannot be read at all, its owner is unknown, and it is moved to `corrupt-N` as before; nothing is deleted.
- **Cost.** One more read-only open of the store at each start. No format changes.
- **Test.** `TestNodeChangesNothingInDirectoryOfAnotherWorld`.
