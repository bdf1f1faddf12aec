# A node that has to keep a copy fills its disk and exits (open)

**Found by** a model rerunning [the early deletion's bug](early-deletion-trusts-unread-peer.md) on three real nodes, after its fix.

**Symptom.** No peer could read all history, so the node kept `salvage-1` or `corrupt-1`. It exited with `no space left on device` after 11 s, and its copy could then supply no peer.
The copy stays intact, and the repair continues on a larger disk.

**Cause.** [Copying waits for space](repairs-1-history-fills-the-disk-without-a-leader.md) only while an empty replica has no leader.

**Failed attempt.** Commit 08726b1 requested no history while the disk was nearly full and had a copy that the repair might delete. The node stayed up in the reproduction.
But a nearly full disk has up to 1 GiB free, and repairs that fitted in it stopped: [copies-1](copies-1-earlier-override-keeps-the-copy.md), [copies-2](copies-2-rebuild-that-fits-stops.md),
[copies-3](copies-3-moved-directory-still-pauses.md) and [copies-4](copies-4-nearly-full-cell-does-not-repair.md). The first three take one damaged disk, whereas this bug also takes a disk that cannot hold the repair,
so the commit was reverted. It had also weakened the test that showed the stall.

**Not tried.** A pause at a second, much lower threshold of free space. It needs a bound on what compactions and the log write during the pause.

**Test.** `TestNodeThatKeepsItsCopyDoesNotFillItsDisk` is expected to fail. With 08726b1 the bug does not show in it.
