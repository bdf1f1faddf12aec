# A draw kept its published seed after a restore by 7db0073 and an upgrade

**Found by** a model testing recent fixes, on real processes.

**Symptom.** 7db0073 restored a backup whose draw had been decided later. After `upgrade finalize`, 50 players entered, and the three that the published seed predicted won.

**Cause.** A remainder of [backup-9](backup-9-draw-seed.md). Seeds were renewed only in a restore's first entry, and only from version 3. The upgrade sealed older draws with their seeds.

**Fix.** The first entry of version 3 renews the seed of each undecided draw that was created before the last restore, and the leader adds random bytes to that entry.
A message from a finalized shard can raise the version before the leader knows of the finalization. So the leader decides after it has added the messages, with the check that `Apply` uses.
Otherwise the new seed would be the hash of the drop's ID. There was no failed attempt.

**Cost.** Such a draw's `seed_hash` changes at the upgrade; its entries stay. One that is decided before the finalization keeps the published seed.
Until the finalization, the leader of a restored shard copies and decodes each entry once more. That was not timed.

**Test.** `TestUpgradeRenewsSeedOfDrawThatVersion2Restored`.
