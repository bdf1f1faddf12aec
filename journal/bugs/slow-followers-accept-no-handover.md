# Followers with slow or nearly full disks accepted no handover

**Found by.** A model testing the core.

**How it showed.** With two disks at 120 ms per sync, a leader whose disk stalled kept its shards, and no write succeeded in 42 s. With all disks at 120 ms, `topology remove-cell` never left joint consensus.
Tests then showed the same with nearly full followers, and for a draining or nearly full leader with slow followers. 7db0073 had neither of the first two faults.

**Cause.** A follower had one bit to say that it is fit to lead. The fixes for equally slow disks and for nearly full disks cleared it for as long as the condition lasted, and a leader handed over only to a fit follower.

**Fix.** A slow last write now only makes a node avoid leading, which stops rebalancing and the handover of an equally slow leader. A leader accepts an unfit voter if its own write has taken 400 ms and four times the commit latency,
or if it has been leaving for 2 s. A required handover's timeout grows with the commit latency. The two scripts now end after 3.2 s and 15 s.

**Failed attempt.** Comparing the write with the last commit latency alone caused up to 11 elections in 30 s on equal disks, so the estimate at most halves with each commit.

**Cost.** On slow disks a failed handover can stop a shard's writes for up to 4 s instead of 400 ms. When all syncs jump to 1 s or more, up to 7 handovers can follow, because one node measures that first. No format changes.

**Tests.** `TestLeaderWithStalledDiskTransfersLeadershipToImpairedDisks`, `TestShardMovesBetweenCellsWithImpairedDisks` and `TestIneligibleLeaderTransfersLeadershipToEquallySlowDisks` fail without the fix. `TestEquallyStalledWritesCauseNoLeadershipTransfer` covers the failed attempt.
