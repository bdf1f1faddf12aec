# fixes7a-3: a restored cell never got history from a damaged chunk

- **Found by** a tester, a model, on real processes.
- **Symptom.** `restore --cell` succeeded, but ledgers and opaque keys stayed `unavailable`, although earlier checkpoints and the log were intact.
- **Cause.** The restore downloads no sealed history, and the next life's first checkpoint names the same chunks. A replay fell back only to checkpoints of the same life.
- **Fix.** A replay rebuilds such a chunk's key range from the previous life, up to the cut. Downloading all history in the restore was rejected, because its time would grow with the world's age.
- **Test.** `TestResumedShardGetsADamagedChunkFromItsPreviousLife`.
