# fixes7c-1, fixes7c-2: old nodes of a restored cell still served in two cases

- **Found by** a tester, a model, on real processes.
- **Symptom.** They acknowledged purchases that the world never had: if the cell was lost while its last shard moved away, or if they started before the archive's mount in a world of version 4.
- **Cause.** The check exempted a cell without shards, but the topology names a move's destination from its start. The archive was read only once, at the start.
- **Fix.** A node that is a voter of any shard is not exempt. It reads the archive's topology every 30 s, and every second after a failure. The test showed a third gap: only a region's first shard uploaded the topology, and that may be a lost one, so the restore now stores it. Old nodes that reach neither a peer nor the archive still serve, as an isolated region must.
- **Test.** `TestOldNodeOfADrainingCellStopsOnceItsArchiveAnswers`.
