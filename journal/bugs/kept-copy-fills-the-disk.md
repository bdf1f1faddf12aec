# A node that had to keep a copy filled its disk and exited

**Found by** a model rerunning [the early deletion's bug](early-deletion-trusts-unread-peer.md) on three real nodes, after its fix.

**Symptom.** No peer could read all history, so the node kept `salvage-1` or `corrupt-1`. It exited with `no space left on device` after 11 s, and its copy could then supply no peer.

**Cause.** [Copying waited for space](repairs-1-history-fills-the-disk-without-a-leader.md) only while an empty replica had no leader.

**Failed attempt.** Commit 08726b1 requested no history while the disk was nearly full and had a copy that the repair might delete. But a nearly full disk has up to 1 GiB free, and repairs that fitted in it stopped:
[copies-1](copies-1-earlier-override-keeps-the-copy.md), [copies-2](copies-2-rebuild-that-fits-stops.md), [copies-3](copies-3-moved-directory-still-pauses.md) and [copies-4](copies-4-nearly-full-cell-does-not-repair.md). It was reverted.

**Fix.** Transfers, salvages and the repair from the archive store no history while less than 128 MiB would remain, or a sixteenth of a smaller disk. That is 37 MiB on the 600 MiB disks of those four bugs, which had 100 to 165 MiB free.
The condition depends only on the space, so any way to free some ends the pause. The paused node's copy supplies its peers, after which it may be deleted.

The free space is polled once a second, in which two peers send 160 MiB. So `SpaceEstimate` subtracts the memtables at the poll, and every write since.

**Cost.** One atomic addition for each write to the store. A repair that would just have fitted in the last 128 MiB waits for space.

**Limits.** The remaining space is a margin for the log, checkpoints and compactions, and no bound on them. A snapshot does not pause, and neither does the replay into `data/rebuilding` once it has begun.

**Tests.** `TestNodeThatKeepsItsCopyDoesNotFillItsDisk` and `TestSalvageOfOwnCopyDoesNotFillTheDisk` end with `no space left on device` without the fix. `TestSpaceEstimateCountsUnflushedAndLaterWrites` covers the estimate.

On three real nodes, one had a damaged manifest, a store of about 80 MiB, and 90 of 600 MiB free. Before, it exited with `no space left on device`. After, it paused with 48 MiB free, and became ready once space was freed, in one run each.
