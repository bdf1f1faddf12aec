# Serving while a node is down

**Problem.** A restarted replica awaits every member, so with one node down one restart stopped a cell of three, and two a cell of five, until an operator ran one
override per shard and node. With hundreds of machines one is always down. docs/node-outages.md has the rules that were chosen.

## Not awaiting the dead node

| Option | Result |
| --- | --- |
| Crash vectors | Safe for five, but not for three, and they change every message ([quarantine.md](quarantine.md)) |
| Demote the voter to a learner | Not enough. A learner is awaited unless a settled leader reports, and a restart of one of two voters leaves no leader (`3-restart-before-suspension`) |
| Await no learner | Two leaders, both when the learner still acts as a voter (`direct-suspension`) and when only it knows of its promotion (`direct-promotion`) |
| Remove the member | Safe, but the node deletes its replica when it returns, the archive is no longer kept for it, and it copies all history |
| Keep its vote, and agree only that its acknowledgements do not count | Rejected on paper. To be of use, it must be able to lift that agreement with one voter, whose old disk then serves with the other |
| **A suspended learner** | Chosen. For the quarantine it is a removal and a later addition, and for Raft nothing changes. One bit of the learner's encoded ID stores it, so no existing byte changes |

Only one node is demoted. Three voters of five would commit on two disks.

## The price in a cell of three

Two voters need each other. Before, a node that returned from a partition could replace a second one that failed at once; now it must be promoted first. A node that has
restarted could never do that, because it needs all reports. Hence two delays: 5 s if connections are refused, and 20 s for silence.

An empty disk on one of the two voters is within the fault model, and would have needed an override.

| Option | Result |
| --- | --- |
| Run the override's forced membership automatically | Rejected on paper. In joint consensus two survivors can each see its own log as the longest, from reports of different ages, and commit different entries |
| Let the empty replica take the lost ID, as an old disk | Not built: `isLost` and the quarantine rely on a lost ID never returning |
| **The survivor substitutes the lost voter's responses** | Chosen. Elections and commits stay Raft's. The model finds two leaders if silence suffices, or if the set has three voters |

A node without a replica need not have lost a disk: the shard may have moved away and back, while the "survivor" has an old disk. The model has no moves, and this was found on
paper (`TestOldDiskDoesNotSubstituteVoterOfAShardThatHasMoved`). So the survivor must have recovered in this run, or the topology must be the configuration's or give the region no other cell, and a replica
deletes itself only once its node has the topology that removed it. The last condition came late: without it, a replacement in another region made a cell need an
override, in about one simulator seed of 800. The remaining case needs one [unless the whole region answers](bugs/U62-restarted-survivor-of-two-voters.md), so `TestRandomFaults` and the simulator have an operator for exactly that. The version of each shard's last move, in the topology, would narrow it further.

Seed 5476 of `TestRandomFaults` lost the replacement's disk too, during joint consensus, so each of the two sets may have a substituted voter.

The first version left a returning learner in quarantine when the other voter had been removed: it wanted reports of a quorum. The leader's own suffices among two.

## One rule for the voters

The first version had four functions that changed voters: removal, regrowth, move and demotion. Each had its own conditions, and tests on real processes found three gaps between them.

| Bug | Cause | Test |
| --- | --- | --- |
| A node that failed during its rebuild was never demoted, and `status` said that it was | Demotion required that the membership match the placement, which any learner prevents. So did an unfinished move | `TestNodeThatFailsDuringItsRebuildIsDemoted`, `TestVoterIsDemotedDuringAnUnfinishedMove` |
| A cell of five with one demoted and one removed node kept three voters, also after the first had returned | Removal ignored the demoted replica, regrowth stopped at three voters, and a move waits for every node | `TestCellOfFiveKeepsItsQuorumOfThreeAfterARemoval` |
| A rebooting node was demoted while the third had a stalled disk, which the shard then needed | The remaining voters were judged by heartbeats | `TestVoterIsNotDemotedInFavorOfAStalledDisk` |

`voter_selection.go` now lists candidate sets, and one predicate admits them.

| Option | Result |
| --- | --- |
| Judge the next voters by `isCaughtUp` alone | Rejected on paper. A stalled disk has every committed entry if the shard is idle, or if the other follower fails first |
| **Also require an entry appended after the selection** | Chosen. It costs one entry and one tick per change. A disk that stalls after storing it is a second failure before the promotion |
| Never shrink the quorum, except to the placement | Built, and dropped. A cell of five that has lost two machines for good could no longer restart a node before a successor runs (`TestTwoVotersOfCellOfFiveKnowTheTimeAfterRestart`) |
| **Keep the quorum a majority of the replicas that are not removed** | Chosen: it is G1's wording. The price is that `replace-node` cannot confirm a removal in a cell of five with a demoted node until that one or the successor votes |
| Demote a voter whose disk is stalled | Not built. It answers probes, so no restart waits for it, and the quorum would keep its size |

Silence is now that of a node, not of a replica. Otherwise the lost replica of a node that rebuilds its disk would count as absent.

## On real processes

Two runs of 100 s at 1,600 writes/s overlapped a long outage with kills, pauses, isolation and empty, old and corrupt disks, 11 faults in a cell of three and 12 in one of five. Neither history had a violation,
and neither run needed an operator. The first showed that a shard measured the silence from the start of each leadership: two transfers postponed a demotion past the next restart, which stopped
that shard for 11 s. The node's silence now counts (`TestChangesOfLeaderDoNotPostponeADemotion`).

## The model

The large checks have one old disk and two or three terms, and found no violation. Those with a lost disk are small, and run in CI.

| Check | States |
| --- | --- |
| `suspended-of-five` | 5.8M |
| `suspension` | 7.8M |
| `promotion-of-five` | 3.3M |
| `resumption` | 6.8M |
| `interrupted-demotion` | 7.8M |
| `repeated-suspension` | 6.5M |
| `suspended-power-loss` | 13.9M |
| `demotion-of-five` | 5.9M |
| `resumption-of-four` | 71.3M |
| `demotion-beside-learner` | 2.6M |
| `promotion-to-four` | 3.3M |

`suspension-of-four` did not finish in 20 minutes on a busy machine. The removal of a learner, which the quarantine treats alike, is [checked at that size](bugs/K70-two-membership-changes.md).
