# A read-only token could stop a shard's checkpoints and every backup

**Found by.** A model testing the input guards, as a lead.

**How it showed.** Reproduced in the replication layer's test cluster: with a capture for a distant cut every 10 s, the shard took no checkpoint, so
its log could only grow.

**Cause.** A waiting capture deferred checkpoints, and only each capture had a timeout. `ExportShard` with a `read_only` token could also take all 16
captures of a replica, and keep them after cancelling its RPCs.

**Fix.** Checkpoints are deferred for at most 30 s in all. `read_only` tokens get 8 captures per shard, which count until the replica has ended them.

**Tests.** `TestOverlappingCapturesDoNotStopCheckpoints`, `TestReadOnlyTokensLeaveCapturesForABackup`.

The same skip delayed a snapshot, which needs a checkpoint that lists its recipient. A shard that had lost one of its two voters served nothing, so it never reached an audit's cut, and
its repair waited 26 s for that capture's timeout. A simulator seed with a recovery of 28 s showed it. A checkpoint that a peer awaits is now never skipped (`TestPendingCaptureDoesNotDelayASnapshot`).
