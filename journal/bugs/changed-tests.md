# Tests that changed after 7db0073

**Read by** a model that wrote none of these changes. The table has those that loosen or alter an expectation; the others only add checks.

| Test or checker | Change, and its reason | Verdict |
| --- | --- | --- |
| `runDateCases` | Three regions instead of two, because [one region no longer outvotes another](date-check-regressions.md) | **Weaker; restored.** Both sizes run. Two tests fail with two regions, and are expected failures of K13 there. So is K5: in version 1 both connected regions prune their ledgers |
| The simulator's draws | From version 3 the tickets are reported after the workload's cancellations, and a quarter of the seeds start at version 2 | **Weaker; restored.** 0 of 100 seeds caught `draw-early-refund`, against 5 at the release. Later cancellations make it 4, and showed [a bug](drop-hidden-by-stale-time.md) |
| `no-inbox-deduplication.patch` | It no longer compiled, which ended `run.sh` | **Refreshed.** The simulator catches all 11 defects |
| `TestCellThatStartsWithWrongDateDeletesNothing` | The cell is cut off, or it would have taken the others' date | **Restored:** since the tie rule the connected case passes again, and both run |
| `TestShardOnOldDisksHaltsAfterPassingItsSequenceAgain` | Version 2 and one region: [a restarted shard waits for other regions](K2-cell-on-old-disks.md) | Justified, and **version 3 added**. Ignoring the checksum fails it at version 2 only |
| `TestPlayerCannotConsumeOrImitateKeyOfService` | A service's success [prevails over a player's `key_abandoned`](economy-9-K9-K10-keys-of-players-and-services.md) | Documented. **Version 2's retry restored**, and whole results are compared. The status read has the new rule in version 2 too |
| `TestOnlyAnotherSpellingOfAnOpaqueKeyHasACanonicalKey` | Moved to version 3 | **Version 2 restored** |
| `TestTransferOvertakesCatalogUpdate`, `TestDerivedDataConvergesAfterLateCatalogUpdate` | Pinned to version 2: [no transfer overtakes an update](economy-1-K21-record-3-outdated-catalog.md) in version 3 | Justified; version 3 has its own tests |
| `TestRescheduleThatArrivesAfterAnAuctionClosedLeavesItClosed` | Logs entries until the close: an hour without any is now a downtime | Documented. `TestPostponementMovesAuctionThatWasDueDuringDowntime` has the old schedule |
| `TestCancellationOfADrawIsAllOrNothing` | One more second, for the seed's round trip | Justified; it fails with `draw-early-refund` |
| `TestFactsRejectWithoutRoundTrip` | The bidder is outbid: [a winner's shard learns of the close](economy-6-sold-auction-bid-too-low.md) | Justified; same assertions |
| `TestRedeliveryAfterCrashCreditsOnce` | Counts the transfer lane, since the outbox also has marks | As strict |
| `TestCellWithNearlyFullDisksServesOnlyReadsRetriesAndOperators` | Waits 200 ms after space returns, for [the followers' reports](K26-full-disks.md) | Justified; every refusal is still checked |
| `TestShardDecidesWhetherCatalogUpdateResetsOrPrunes` | The message names the key without its values: [it is now recorded](record-4-rejected-catalog-update.md) | Justified |
| The importer's tests | One more request per player, and [other counts](operations-3-import-miscounts.md) | Documented; still exact |
| `TestNodeRemovalIsJudgedByMembership`, `TestGoodputAveragesStepsWithOneOfferedRate`, `FuzzApplyCommand` | A refusal instead of an acceptance, the lowest goodput, no skip | Stricter |
| `TestFinalizeUpgrade` | Expects `key_abandoned` from a world of version 2 | As strict: the first release's case is unchanged |
| The audit's `applyWrite` | Accepts `pending` for a catalog update | Only a new test sends one |
| `TestPollsOfAHotKeyShareARefreshThatStartsAfterThem` | Samples once the simulated instant's work is done | Justified; same limit |
| `TestBidDelayedPastCloseIsRefunded`, `TestAuctionClosesAfterDowntimeThoughRegionsDoNotAnswer` | Log entries while they wait, since [a gap defers an auction's close](../open-time.md#bugs-of-this-cause) | Documented; same assertions |
| The transport's spare session tests | [Wait for a second dropped frame](spare-session-tests-flaky.md), and allow 2 or 3 restored paths instead of 2 | Justified: a slow dial reports one more. Without the report of a rejected session, 5 of 5 runs fail |
| `TestKeyDatedByAHeldStepIsRefusedUntilTheStepIsAccepted` | Two attempts have a fixed entry node | Justified: without one the client can draw a timeout of 20 ms, which failed it |
| Checker: returned offers | Allows the return of [an unpaid offer that is bound in transit](../open-time.md#bugs-of-this-cause) | Documented. A history that starts below version 3 has the allowance before its finalization too |
| Checker: blocked keys | Allows [either payload](checker-blocked-receipt-payloads.md) | Justified: still one effect, of an attempt whose outcome is unknown |
| Checker: hidden drops | Excuses an initial drop that ends unannounced | Stricter at version 3: 1 s instead of 30 s |
| The simulator's operator and network | Another rule for republishing, and frames of later nodes, [like the transport](K33-topology-does-not-converge.md) | It republishes in no case in which it did not before |
| The simulator's workload | Follows a duplicate's draw, repeats a switch whose key its own conflict took, and reschedules drops | Justified: the first two ended runs with a draw still open. No check changed |
| Checker: eligibility | [A blocked mint with an unknown attempt](checker-missed-grant-of-blocked-mint.md) counted as a grant | **Weaker than needed; tightened.** It excused a buyer even if the final inventory showed that no such mint had executed. Seeds 1293 and 1 to 500 pass |
| `TestShardWithoutRecentEntryShowsNoOutdatedSchedule` | One query per run | **Weaker; restored:** it had lost `get_drop` after the announcement |
| `TestDeferredAnnouncementIsNotReportedAsAbsent` | Sends `list_drops` to the deferring shard | Justified; same assertion |
| `TestTokenOfTradingSwitchCoversEveryExtendedAuction` | No longer an expected failure | Stricter: the exact `closes_at`, on two shards |
| `TestBuyIsDatedOnlyByAConfirmedTime` | One more case, and [a refusal instead of an undated buy](buy-before-opening-wins-through-delayed-node.md) | Documented, and stricter: no undated buy may reach a shard |
| `TestCancellationOfADrawIsAllOrNothing`, `TestRestoredDrawWithClosedEntriesKeepsItsWinners` | Log entries until the close, since [a downtime holds the seed](pauses-6-seed-before-sync.md) | Documented; same assertions. The first still fails with `draw-early-refund` |
| `waitForAdmission`, `startWorldWithLargePlayers` | No forced garbage collection, and one response per call | Stricter, and as strict |
| `TestLatestDisksServeAgainAfterStartOnOldDisks` | Its steps moved into functions | As strict: same steps, same order |
| The economy's test world and replication's test node | A clock offset for one region, and a latency of a queue's work | Both are zero in the earlier tests |
| The tests that use `testing/synctest` | [Run on one processor](synctest-crashes-the-race-detector.md) | No assertion changed. The reader made this change and the tightening above, and another model read both |
| `TestBuyIsDatedOnlyByAConfirmedTime` | Its backend answers the status read that precedes a refusal | As strict: same assertions |
| `TestCancellationDuringSyncCountsUnendedOutage` | Requires a held bid first, and [its results at the timeout](../open-time.md#bugs-of-this-cause) | Justified: the same results 8 s later |
| The property test of missed outages, and four expected failures | No allowance for a delayed "on"; ordinary tests | Stricter |
| `TestRepetitionAfterAnnouncementStaysUnconfirmed` | Rewritten for `confirmation_deadline`, without its case "failed read" | As strict: that case expected a wrong answer |
| `TestServiceRetryOfPlayerBuyNeedsNoDate` | An ordinary test, whose scripted shard honors `NotAfter` | As strict: it fails without `NotAfter` |
| The same test | A later reader found its refusal weaker, since the scripted shard makes it | **Tightened:** `TestBuyWithExpiredNotAfterOnlyReturnsItsRecord` requires the real refusal, also after a redirect |
| `TestExportWaitsForACellWhoseTimeIsBehind` | Timestamps at half speed | Stricter, but it had lost the node's name in the error; **restored** |
| The console's "a setting that is done is in force" | The other operator's request has no `not_after` | As strict |
| "Repetition in time", and the console's test of `confirmation_deadline` | A repetition without a deadline confirms no region | As strict: they expected the wrong answer of sales-3 |
| `TestDropIsNotScheduledOnceARegionWithFastClocksHasOpenedIt` | Its expected failure is enforced, and accepts `stale` | Stricter at 450 ms. At 3 s the condition is weaker but enforced, and the remaining expected failure uses a scripted shard |
| `TestOverrideOnOldDiskRespectsLongerLogOfAnsweringPeer`, `TestRepeatedReplacementKeepsItsRunningSuccessor` | One more assertion; two more modes | Stricter |
| `TestCellOnItsInitialDirectoriesAgainHalts`, `TestRollingRestartFollowsAReplacement` | A backup; a profile of one address | Stricter |
| `TestRecordedRemovalIsWithdrawnWhileItsSuccessorRuns`, `createHealthyReports` | Deletes `published-version`; has a key ID | As strict |
| `TestRemovalThatMayHaveTakenEffectIsNotWithdrawn` | Stops the removed nodes before `--accept-data-loss` | Narrower; a refusal while they answer was then **added**, and another reader found that stricter |
| `TestUnpublishedRemovalOfTheOnlySurvivorIsWithdrawn`, `TestRegionDecidesWhileItsFirstCellOfFiveIsStopped` | The successor must be named; a shared body | Stricter; as strict |
| `TestSmallStepsForwardDoNotPreventMeasurement` | An expected failure in fa162be; 8898aa9 did not change it | As strict: the same steps, limits and final condition, which each subtest had to fail. It is an ordinary test again, with its earlier text |
| The console's "a switch fences a write that was stored while it listed its deciders" | [Replaced](connectors-5-console-delayed-switch-undoes-later.md): it required an earlier action to undo a later one | At least as strict: it keeps the check of `key_conflict`, and adds the supersession and the switch's state |
| The economy's test world, and the mock of `client/history_test.go` | `cellTimeOffsets`, and an optional hook | As strict: with zero offsets the entries are the same as before |
| `TestSelectNameMatchesAsPlayersExpect` | Two more names | Stricter |
| `auth_test.go`, `get_token_test.go`, `restriction_deadline_test.go` | Only additions | As strict |
| `TestSmallStepsBackDuringDelayDoNotMoveTime`, `TestMaxLagIncludesTrueTimeWhileClocksAreTied` | Ordinary tests | Stricter: they check throughout instead of once, the first on all nodes. The second requires a tie and has two more clock offsets, but does not cover `EstimateCellTime` |
| `TestOpeningDoesNotDependOnClocksOfReceivingRegion` | Moved from the economy's tests to the simulator, because [the receiving node takes part](drop-not-open-through-slow-region.md) | Stricter: the same two cases, times and codes, and five more, through the engine |
| `TestSmallStepsForwardDoNotPreventMeasurement`, in a679552 | No longer an expected failure | Stricter: the same condition |
| `TestBuyOfVersion1DropIsNotRejectedByLaggingBucket` | An ordinary test | Stricter: each shard must answer `ok` |
| `readDropAsPlayer`, in `TestDropReadDoesNotPrecedeTheTimeOfItsRegion` and `TestDropThatAnotherRegionHasAnnouncedIsNotReportedMissing` | Assumes a confirmed time | **Narrower,** with the same assertions. The excluded case was [a bug](restarted-node-hides-purchased-drop.md), which now has a test |
| `TestOnlyAConfirmedTimeShowsThatAnAnnouncementIsDue` | An unconfirmed time expects `unavailable`, with one message for hidden and unused IDs. It had expected that bug | Stricter |
| `TestAuctionAdmitsBidOnlyIfItsCellMayHaveReachedOpening` | Replaced by `TestAuctionAdmitsNoBidBeforeItsOwnOpening`. It had expected [an early sale](auctions-sold-before-opening-after-clock-step.md) | Stricter on early sales. `TestLaggingLeaderRejectsNothingAfterOpening` has to cover timely bids |
| `TestLeaderWithUncertainTimeDoesNotRevealHiddenDrop` | An ordinary test, with the same condition | Stricter |
| `TestRepairDamagedSegment`, `TestSummaryNamesEachProblem`, replication's test node | `salvage-1` must be gone, two more cases, and the salvage copies | Stricter, stricter and as strict |
| `TestStoresWithDifferentDamagedTablesTogetherServeEveryRecord` | An ordinary test that [reads the salvage copies](salvage-deleted-the-last-intact-copy.md) instead of the open stores | **Weaker; restored.** It checks the gaps and lost ranges, and `TestOpenStoresServeEveryRecordAfterLosingDifferentTables` requires every record from each of three real stores |
| `TestReplicasRecoverUncountedHistoryAroundDifferentBlocks` | Both ends of the gap inside a unit | **Weaker; restored:** the gap that ends at a unit's boundary runs too |
| The four expected failures that [the history of actions](resume-before-pause.md) fixed, and `TestBuyOfVersion1DropIsNotRejectedByLaggingBucket` | Ordinary tests | Stricter: the same steps and conditions must hold |
| The users of `readDropAsPlayer` | It sets `isTimeConfirmed` | As strict: a new test has the other value |
| `TestRepetitionAfterAnnouncementStaysUnconfirmed`, and the console's test of `confirmation_deadline` | d57bece expected a confirmation in three cases | **Weaker; restored** by [its revert](pauses-2-close-omits-announcing-region.md) |
| `TestRepetitionConfirmsRegionThatReceivedPostponementInTime` | An ordinary test in d57bece | Stricter then. The revert makes it an expected failure again, and removes `TestActionNamesRegionThatRetractedAnnouncement` |
| `TestResumptionBeforePauseArrivesAcceptsRequestsWithoutOneRegion`, `TestResumptionWithoutPausesDuringSecondDowntimeLeavesAuctionOpen` | [A pending pause awaits every response](pause-final-at-first-response.md), and the refused time is returned | The first was **weaker**, which hid a regression. The revert **restored** both |
| `TestCountedRangeIsCompleteOnlyWithEveryRecord` | Its body moved to a function, which it calls without restores | As strict |
| `TestReplicasRecoverUncountedHistoryAroundDifferentBlocks`, as restored | Adds the gap that ends at a unit's boundary | Stricter than before the restoration. ea48765's gap of a whole unit, which also starts at a boundary, is **still absent** |
| `TestStoresWithDifferentDamagedTablesTogetherServeEveryRecord`, as restored | Adds values, gaps and lost ranges | Stricter than before the restoration. `TestOpenStoresServeEveryRecordAfterLosingDifferentTables` checks serving, for counted records only |
| `TestHistoryRepairOnNearlyFullDiskWaitsForLeaderOfDiscardedReplica` | 08726b1 made it delete the copy itself | **Weaker; restored** by that commit's revert, after three repairs had stalled |
| `TestRepairCanFreeTheStoreOfACorruptLog`, `FuzzDecodeFrame`, the console's test of panels-2 | Ordinary tests; more seeds | Stricter |
| `TestPauseOfRegionWithFastClocksCountsOnce` | Its expected failure required 12 s, although right clocks give 13 s too | Two readers confirmed 13 s. It now has an offset at which that fails, and both cases also run with right clocks. A third reader found it as strict |
| `TestFreshStatusOmitsReplicasOfNodeThatFailsWhileAnotherIsSilent`, `TestAddedNodeCanStartOnlyOnceItsTopologyIsRecorded` | One more assertion each | Stricter |
| The test world of `internal/service/history` | Its readers have a cell time, as a leader's do | As strict |
| `TestNearlyFullDiskSuppliesItsCopyAndStoresNoHistory` | Added by 08726b1. Its revert left the expected failure `TestNodeThatKeepsItsCopyDoesNotFillItsDisk` | **Weaker:** it does not check that the peers recover from the copy, because the node now exits. It also accepted any fatal error, which is **restored** to a full disk only |
