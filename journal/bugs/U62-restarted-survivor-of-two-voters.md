# U62: the restarted survivor of two voters needed an override (partly open)

- **Found by** a model reading the journal.
- **How it showed.** One node is demoted, one of the two voters is removed, and the other restarts before a new voter has joined. Even with all three nodes of the topology running, the shard had no leader until an `override`.
- **Cause.** A removed node reports no tombstone. So the survivor could not tell a lost voter from one that has left the shard since its own disk was copied.
- **Fix.** If that voter has left, another node has a later configuration. So once every node of the region has reported none, and no longer log, the survivor neither awaits the removed voter nor needs to have recovered before it substitutes it (`isLaterConfigurationRuledOut`). It needs cluster version 5, and costs nothing otherwise.
- **Tests.** `TestRestartedSurvivorContinuesOnceAllOtherNodesAnswer` failed before. `TestOldDiskDoesNotSubstituteAVoterThatWasReplacedLater` and the deletion model check the safety.
- **Failed attempt.** The first rule did not await the demoted node, arguing that a voter leaves without a fault only for a new node, which then reports. It passed the scripted tests. The model refuted it (`removed_voter_without_demoted_node`): a voter loses its disk, the demoted node takes its vote, it is removed, and the survivor then gets an old disk. Without the other cells' reports, a move does the same (`removed_voter_without_other_cells`).
- **Open.** While the demoted node is silent and not replaced, the survivor sees exactly what it sees in that schedule, in which continuing loses acknowledged writes. `TestRestartedSurvivorContinuesWithoutARemovedVoter` is the expected failure.
