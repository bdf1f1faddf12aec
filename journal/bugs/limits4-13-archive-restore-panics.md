# limits4-13: a restore from the archive panicked after many item updates

- **Found by** a tester, a model.
- **Symptom.** `pebble: batch too large` at 12.5 GiB of memory, and no world.
- **Cause.** A replay took a checkpoint after 64 MiB of log, at the end of a segment, whatever that log had produced.
- **Fix.** It also takes one after any entry that brings the [unwritten state](../unwritten-state.md) to 64 MiB. A cell's restore and a node's repair use the same code. An archive that c57a456f wrote was restored within 2 GiB.
- **Test.** `TestReplayBoundsItsCheckpointsByTheStateThatTheLogProduces`.
- **Cost.** More, smaller checkpoints in such a replay.
