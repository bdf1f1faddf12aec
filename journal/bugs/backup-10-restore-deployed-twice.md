# backup-10: one restore deployed twice kept old cursors valid, and gave a corrupt backup

**Found by** a model testing backups (`backup-10-restored-directories-deployed-twice.py`).

**Symptom.** After the node directories of one `restore` were copied to the machines a second time, a cursor of the first deployment was accepted, and `backup --base` joined the ledgers of both.

**Cause.** Both compared only the world's epoch, which `restore` chooses, and the backup also the applied index.

**Fix.** A shard reports the ranges of its ledger that restores have skipped. A cursor or an item history's token inside one is `cursor_expired`.
The ledger's header has a running checksum of all its pages, so `backup --base` continues the base's checksum over the new pages and compares it with the shard's. That needs
no new record, and does not depend on why the histories differ.

**Cost.** Two numbers for each restore in every answer to a poll, from cluster version 3. The stream's error follows its first, empty batch, so over HTTP its code is in `error.details`.
The script reads only the error of a stream that never started; a copy that reads the details passes.
A second model checked that copy: docs/api.md of both versions specifies that form, and on 7db0073 the copy still fails, with 882 discarded mints restored.

**Tests.** `TestCursorOfAnEarlierDeploymentOfOneRestoreExpires` in `internal/service/history`, and `TestBaseMustBeIntactAndOfTheSameHistory` in `internal/operator/backup`.
