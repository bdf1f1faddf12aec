# U4, studio4-8: a whole restore undid erasures and reversals, and no step repeated them

**Found by** a tester, a model: an erased player was active again after a restore.

**Cause.** A restore undoes every later write. Its steps named only freezes, switches, drop controls and catalog updates, and not where to find them.

**Fix.** The steps and the command name erasures, reversals and receipts too. The manual says where each is recorded, and puts the step before the new tokens, without which no game server can write.

**Why the restore does not repeat them.** A backup cannot contain what followed it. The archive does, but a mistaken erasure or freeze is a reason to restore an earlier time, so only the operator can choose; its trail has those requests.
A redemption cannot be rebuilt as a request at all, because the log has only a hash of the receipt's ID.

**Test.** `TestRestoreBackup` checks the command's notice.

**Cost.** None.

**Still open, because two promises conflict.** `restore --time` gives the world with exactly the writes up to that time (AR-10), and a replay with the same keys applies each later one once (BK-8). U4 asks that some later writes survive.
No rule can select those, as each kind shows.

| Later write | Keeping it is wrong if |
| --- | --- |
| An erasure, freeze or switch | It is the mistake that the restore undoes. Two worlds with equal logs need opposite results, so the choice is an input that only the operator has |
| A reversal | Its redemption also follows the cut, or the goods that it takes were acquired after it |
| A receipt | Only its hash is kept: the player has lost the goods, and the resent receipt is refused. With its goods too, a forged receipt survives the restore that should undo it |

A restore from a backup has no data about later writes at all, and the default restore from the archive omits only those after the last cut. The remaining option is a command that replays selected entries of the trail, which is a feature.
Until then, no game server can write before the operator issues new tokens, and the manual's step comes before that.

`TestFreezeAfterTheBackupOutlastsAWholeRestore` is the expected failure.
