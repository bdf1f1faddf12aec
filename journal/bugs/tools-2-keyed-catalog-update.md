# tools-2: `catalog update --key` pruned the ledger without `--confirm-pruning`

**Found by** a model testing the command line during an upgrade (`tools-2.py`).

**Symptom.** Against nodes of the first release, the command shortened the retention with exit code 0, and 10 of 10 entries were deleted.

**Cause.** With `--key` the command ignored its own check, so that a retry could get its recorded result, and relied on the node. That release has no such check.

**Fix.** A file that fails the check is sent only if the shard confirms that the key has a result.

**Cost.** One read, after a failed check.

**Test.** `TestCatalogUpdateWithAKeyIsCheckedUnlessItIsARetry` in `cmd/sunreach`.
