# backup-1, drops-6, reports-3: a restored world issued a drop's serials and versions again

**Found by** models testing backups, drops and reports, with `backup-1-drop-serial-reissued.py`, `restore_repeats_drop_serials.py` and `drop_version_repeats_after_restore.py`.

**Symptom.** A copy that was sold after the backup and another that was sold after the restore had one serial. The drop's `version` repeated too, so a watch missed a cancellation.

**Cause.** A drop takes all its serials when it is created, and a restore moves only the allocators. Its version is a sum of counts, which the restore takes back.

**Fix**, from version 3. The shard that decides a sale takes the serial from its own allocator if the drop is older than that shard's restore. Open auctions get a new serial in the
restored shard's first entry, so the listing shows the one that is minted, and an undecided draw gets a new `first_serial` at its close. The version that reads show includes the creator's epoch.

Rejected on paper: closing every drop at a restore, which also ends the scheduled ones; and a new range from the creator, for which every sale would wait and every old drop would use up the rate of IDs.

**Cost.** After a restore, a drop's serials are not consecutive. They are not refused at the limit of 32,000 a second and shard, so a drop of 100,000 copies can take a shard 3 s ahead
of the present; its other serials are `id_rate_limited` meanwhile. A sale's record has a new optional field.

The first fix gave every draw its serials in the first entry, without that limit, as a model reviewing it suspected. With eleven draws of 10,000 copies, the test world minted a serial
above those of a restore 1.5 s later. A draw now waits at its close until the shard owns its serials: about 0.3 s for each 10,000 copies, just after a restore.

**Tests.** `TestRestoredDrawsTakeNoSerialOfLaterRestore`. `TestRestoredDropIssuesNoSerialOrVersionTwice` restores one backup of each version repeatedly, with the definition still on its way to a region. `TestReversalOfRestoredAuctionFreesLimit`.
