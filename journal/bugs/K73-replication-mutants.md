# K73: surviving mutants in replication

**Found by.** A model reading the journal. The earlier survivors were not listed, so two new samples were drawn.

| Files | Sampled | Survived |
| --- | --- | --- |
| Quarantine, membership, recovery, elections, checkpoints, sessions | Up to 130; stopped after 10 minutes | 19 |
| `quarantine.go`, `membership.go`, `lost_quorum.go`, with the first four tests below | 110 of 286 | 16 |

| Survivor | Test that fails with it |
| --- | --- |
| An old log keeps a term below its checkpoint's | `TestOldLogTakesTheTermOfItsCheckpoint` |
| An outdated report deletes a replica | `TestOnlyALaterSettledMembershipDeletesAReplica` |
| An override ignores a floor after the quarantine | `TestOverrideDropsFloorOfSilentNode` |
| An override ignores an unapplied membership change | `TestRepeatedOverrideForcesOneMembership` |
| A forced membership gets an earlier term | `TestOverrideForcesNoMembershipUnderAnOutdatedTopology` |
| A replacement is ready during joint consensus | `TestIncomingVoterHasNotRecoveredDuringJointConsensus` |
| A forced membership drops an intact voter that was leaving | `TestForcedMembershipKeepsIntactVoterThatWasLeaving` |

No mutant showed a defect in the product. The others have no test; by reading, they are log lines, pacing, boundaries, and guards that Raft repeats.
