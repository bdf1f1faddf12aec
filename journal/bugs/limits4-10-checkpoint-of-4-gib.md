# limits4-10: a checkpoint of 4 GiB panicked

- **Found by** a tester, a model.
- **Symptom.** 14,800 requests of 64 updates on one shard, between two checkpoints, ended its nodes with `pebble: batch too large`.
- **Cause, fix, tests and cost** are those of [limits4-9](limits4-9-item-updates-exhaust-memory.md). One shard's checkpoint now starts at 96 MiB.
