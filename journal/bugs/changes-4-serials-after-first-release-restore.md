# changes-4 (open): a world that 0328a7b restored repeats serials after its upgrade

**Found by** a model testing recent fixes, on real processes.

**Symptom.** 0328a7b restored a backup whose drop had sold two copies later. After `upgrade finalize`, both serials were issued again, although docs/drops.md promised new ones after a restore by any earlier release.

**Cause.** That release documented that a restore issues numbers again, and recorded nothing by which an upgrade can recognize one:

| What its restore wrote | Source at 0328a7b | Why it shows no restore |
| --- | --- | --- |
| The shards' records | `Backup.readShard` | Every key and value is copied unchanged, so the state is that of a world that was stopped at the cut and started again |
| The topology | `Backup.NewWorld` | It has version 1 and a random epoch, as after `init`. The previous epoch is not kept |
| The nodes' stores | `claimStore` | They have only the new epoch |
| The Raft position | `writeInitialCheckpoint` | It is term 1 at the backup's index, which is outside the replicated state, and later checkpoints replace it |

So an upgrade must treat such a world and one that was never restored alike.

**Failed attempt.** Every shard without an epoch started one at its upgrade to version 3. The serial was then new, but worlds that were never restored changed too, and three tests failed:
an open auction delivered another serial than it had shown before the upgrade, and `create_drop` and `create_listing` were `id_rate_limited` right after the upgrade.
An epoch in the past would avoid the refusals, but not the changed serials, which break the released promise that a drop's copies have the serials from `first_serial`.
Neither undoes the repeats between the restore and the upgrade. The attempt was discarded.

**What changed.** docs/drops.md and docs/backup.md state the limit. A later release restores the same backup without repeats.

**Test.** `TestUpgradeRenewsSerialsOfDropThatVersion1Restored`, an expected failure, and `TestRestoreRenewsSerialsOfDropOfVersion1`.
