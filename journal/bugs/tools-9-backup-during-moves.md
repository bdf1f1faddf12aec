# tools-9: `backup` failed while shards moved

**Found by** a model testing the command line (`tools-9.py`).

**Symptom.** 6 of 38 backups during `drain-cell` failed with "no replica of the shard on this node", although every node ran.

**Cause.** A selected replica was removed before the cut. The export had four attempts, and doubled the delay of each cut, which made the next removal likelier.

**Fix.** A failed attempt after which the set of replicas has changed is repeated with the same delay, and does not count among the four, up to 100 times. With it, 0 of 61 backups failed.

**Cost.** A backup during quick moves can wait for them, about a second for each attempt.

**Test.** `TestExportOutlastsShardMoves` in `internal/clients/admin`.
