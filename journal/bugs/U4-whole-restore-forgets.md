# U4, studio4-8: a whole restore undid erasures and reversals, and no step repeated them

**Found by** a tester, a model: an erased player was active again after a restore.

**Cause.** A restore undoes every later write. Its steps named only freezes, switches, drop controls and catalog updates, and not where to find them.

**Fix.** The steps and the command name erasures, reversals and receipts too. The manual says where each is recorded, and puts the step before the new tokens, without which no game server can write.

**Why the restore does not repeat them.** A backup cannot contain what followed it. The archive does, but a mistaken erasure or freeze is a reason to restore an earlier time, so only the operator can choose; its trail has those requests.
A redemption cannot be rebuilt as a request at all, because the log has only a hash of the receipt's ID.

**Test.** `TestRestoreBackup` checks the command's notice.

**Cost.** None.

**Still open.** `TestFreezeAfterTheBackupOutlastsAWholeRestore` is the expected failure.
