# Tests that changed with cluster version 4

This is a model's second reading of the tests and checker rules that were changed or deleted after 959f11a, by a reader who wrote none of those changes.
Go tests were compared function by function. The browser tests were compared only by title, with the table in [operator-controls.md](../operator-controls.md).

## Weaker without a reason, and replaced

| Loss | Now |
| --- | --- |
| 114 economy tests were pinned to version 3. With their worlds switched to version 4, 50 passed | 33 run in both versions. The other 17 name an old version or mechanism, or share a fixture with such tests. `testdata/drop/overlaps.txt` and four scripts in `testdata/market/restrictions.txt` have version 4's results for overlapping pauses, outages, downtime and restores. Their expected output was computed from the rules, and not recorded |
| Nine tests of `dropquery` ran only in version 3 | Both versions |
| Five simulator tests of old disks and dates ran only in version 4, and one of lost holds only in version 3 | Both versions |
| No test had the checker's allowance for a gap | `TestGapExcusesOnlyADelayOnItsOwnShard` |
| The four tests of data that is damaged on every replica passed on any failure to recover | They assert the states that `status` explains, and that no node may delete its copies. `TestWriteIsRefusedWhileTheHistoryOfItsKeyIsMissing` asserts `unavailable` |
| `gap-counts.patch` did not apply | Regenerated |

None of the new tests found a bug in the product.

## Accepted

| Change | Reason |
| --- | --- |
| The checker has exact deadlines and announcements only on shards without a gap | Open time moves both. It takes the product's word for a gap, and then has no upper bound. `deadlinechecker` computes that bound itself, but only in the simulator |
| Tests of ties, and `TestNodeThatHearsNoMajorityOfClocksDoesNotLead` | Intervals replace ties. The successors assert that the interval contains the true time, and the transfer of leadership |
| `TestOpeningDoesNotDependOnClocksOfReceivingRegion` is 200 ms early instead of 20 ms | A buy is dated on its arrival in the buyer's region |
| `TestBidSurvivesPowerLossOfAllReplicas`, `TestSweepReachesEveryAuction` | The grace period, and the time of a fixed-price listing stops |
| `TestRestoredShardStaysBelowIDsOfNextRestore` | It asserts the same uniqueness, at half the rate of drop auctions. Skipping rounded IDs costs that, and the changelog says so |
| `TestCellWithNearlyFullDisksAbandonsAnOperatorsKey` | Its single attempt drew a timeout of 20 ms one time in five. The assertions are the same |
| `TestDropOddsAreEqual`, `TestDerivedDataConvergesAfterLateCatalogUpdate`, `TestLogIsRecycledWhileOneShardAwaitsItsSnapshot`, `TestSlowLinkCarriesFewDuplicates` | Their scenarios needed version 1 or 2. The first plants its advantage in the results, so it shows the statistic's power but not that of the workload |
| `TestExportResumesAfterEveryBatch` allows a batch without entries | Its cursor must advance, and the entries are still compared exactly |
| `history/start_time_test.go`, `TestStreamThatOpensDuringACutDelaysOnlyTheRemotePlayer` | A stream starts at a log position, and marks doubtful entries. Version 3's cursors keep their tests |
| `TestReleasedDataOpensWhole` | It ignores the same fields as before: tokens, and after a restore the `timestamp` and `version` of calls that followed the backup |
| Pauses after an auction's old close let a freeze cancel it | Nobody wins during downtime. The reproduction bounds the extension only from below; `testdata/drop/pauses.txt` has the exact one |

No released fixture changed. The checker's own `history.txt` gained two operator actions, which the stricter rule of version 2 counts.

## Demotion, early elections, turns and the scheduler

A model that wrote none of these changes read them, as diffs from c0a5e35b. The economy's tests were moved, and were compared only by name.

| Change | Verdict |
| --- | --- |
| The simulator and `TestRandomFaults` gained an operator who overrides a lost quorum | **Weaker, and replaced.** It also overrode a survivor that had not restarted, which would have hidden a failed substitution. It now requires a voter that has its log and has not recovered since its start. That is still wider than the documented case (see below). Requiring that of the overridden replica itself was too strict: in joint consensus the longest log can be on the node that is being demoted |
| The promise check counts a grace period in the shard's open time (`certainShardStops`) | Right. The product and `deadlinechecker`, which shares no code with it, have that rule. In the reported case the gap ended at 185.5 s and trading was off for 0.5 s, so the bound is 196.0 s, and the sale was at 197.18 s. A pause still stops the auction's own duration, and the upper bound is unchanged |
| `TestNoElectionWithoutLeaderFailure` pauses a busy leader for 30 ms instead of 300 | Follows the new rule. The 300 ms remain for an idle node, and `TestVersion3HasNoEarlyElectionUntilItIsFinalized` has 200 ms |
| `TestOverrideDropsFloorOfSilentNode` isolates the leader for 20 ms instead of 100 | As strict: the shard must still have no leader until the override, which shows that the floor was set |
| `TestEitherOfTwoRemainingVotersHasEveryWrite` | Stricter: it has no override |
| `TestMajorityServesAfterRestartsBeforeTheDemotion` | Only renamed, and still an expected failure of K27 |
| `TestRoundsDoNotReadRetainedLogOfUnchangedShard` waits 10 s instead of 2 | As strict. Only the setup waits, and the log is retained for a learner too |
| The replacement tests and two override tests set the demotion delay to an hour | Their assertions are the same, for the membership that they were written for. Demotions during replacements are in the simulator and `TestRandomFaults` |
| `TestDevFaultsAppearInStatus` has no override | `TestOneCommandRecoversCellAfterPowerLossWithoutOneNode` has it |
| The simulated client retries `upgrade_not_finalized` | As strict: a node that keeps answering so fails the 30 s limit |
| A stalled simulated disk does not block apply | Right: a turn reads no disk |
| `TestOpeningDoesNotDependOnClocksOfReceivingRegion` has no slow key lookups | With one, the early buy gets `unavailable`, as documented, and never `ok`. The expected codes are the same |
| `TestCellWithNearlyFullDisksAbandonsAnOperatorsKey` first waits 1 s | The same assertions. Each is on one attempt, which a leadership transfer could refuse |
| The checker skips an order's credit in transit | `orders.go` marks that order instead, and the audit counts the value |
| `TestShedRequestsAreRefusedWithoutEffect` | Follows the scheduler: every request either reaches the backend or is `overloaded`, and the counts must be equal |
| The limit of 16 exports left `TestStreamsRejectBadInput`; pools of queries are per role | Follows the new rule. `limits_test.go` and `roles_test.go` have the limit |
| `TestStreamsWithoutEventsCostNothing`, `TestScrubSkipsFilesThatACompactionHasDeleted` | Each waits for a delay of the product or of Pebble, and then has the same assertion |
| `TestFeedsBypassAllCollectorsOfARegion`, `checkRelay` | Their setups follow the new choice of index nodes. The assertions are the same |
| `TestEntryCountsAsAppliedOnceItsTurnHasEnded`, `TestPendingWriteOutlivesTheTermAndWaitsUntilItsDeadline` | Follow the turns, which any replica may run off the event loop. The applied entries and the calls' codes are asserted as before |
| `TestInputWaitsForPollButNotForAnotherSchedule` schedules its poll later | The same lower bound, with a margin for the timer |
| The promise check ignores an error's message for keys from before a finalization | Right: only the code is stable between releases. Every other field is compared, and a planted defect shows that |
| `TestRepeatedReplaceNodeRemovesDepartingVoterThatHasDied` has a demotion delay of an hour | The same assertions, which no longer race with the demotion |
| Tests of pacing, the heap's percentage, `AcquireMachine`, `AppendAvailable` and `CountIndexNodes` | Those mechanisms are gone, and their successors have tests |
| The tests of K30, K37, K50, K51 and K54, and the cost of an absent key | Stricter: ordinary tests with the same or tighter limits |

## The simulator's false alarms and the override operator

The previous section's reader wrote the override condition and the [changes of the simulator](../simulator.md#false-alarms-at-the-rate-of-one-in-a-thousand-seeds).
Another model, which wrote none of the following, compared their diffs with the docs. The next section restores those of the due draw and of the override operator.

| Change | Verdict |
| --- | --- |
| A run waits for reads that start writes (3e0698cd) | As strict. No assertion changed, and the poll of `cancelAfterSeed` now counts toward the 30 s limit |
| A due listing may stay open for 64 ms of a timer backlog (3e0698cd) | Follows [listings.md](../../docs/listings.md): it reads as open until its turn. A late bid or a wrong final state is still a violation. The bound is looser than the documented 4,000 a second: it assumes 256 due timers, so a shard that settles none for 63 ms passes. A bound of 250 µs per due timer would be exact |
| A due draw has the same 64 ms (3e0698cd) | **Weaker.** The deadline checker no longer notices an `enter_draw` that is accepted in that interval, although [drops.md](../../docs/drops.md#draws) allows only `entry_duration_ms`. The product closes a due window first, in `checkEntryWindow`. To restore: require that the shard's entry count does not grow once the draw is due |
| Overload seeds have chunks of at least 8 KiB (3e0698cd) | **Weaker.** The workload changed after seed 371 missed the 30 s limit, and `Run` no longer combines an overload with chunks of 1 KiB. Overloads are now chosen by `seed % 19`, so seed 371 has none, and its passing shows nothing. The diagnosis is plausible, and the product's chunks have 64 KiB. With the minimum back at 1 KiB, 114 overload seeds passed at e6f3c82d; each draws 1 KiB or 256 KiB. That minimum is removed again, so such a seed can fail. Still to do: make the latency of an unsynced simulated write proportional to its size, and script that seed's case |
| The override operator requires a voter with a log and `!HasRecovered` (a7b60a29, 3d5b8286) | Stricter than the first operator, but **weaker than [node-outages.md](../../docs/node-outages.md#when-a-cell-needs-an-operator)**. It accepts any topology change (`Version > 1`), not only one since the demotion, and does not require a set of two voters. A joining voter also has `!HasRecovered`. In the simulator it now runs in seeds with the default demotion delay too. So it can hide a shard that should have recovered by itself. To restore: require two voters, a survivor that has restarted, and a removed voter or a topology newer than the configuration's `WorldVersion` |
| The first `ok` of a write or its duplicate starts the follow-up (963b14b9) | As strict. It fixes the workload, changes no assertion or limit, and includes the case of `followDuplicateDraw` |
| The promise check ignores messages across an upgrade (89de4dbd) | Follows [errors.md](../../docs/errors.md), where only `code` is stable. All other fields are compared. The exemption covers every key that starts before the finalization ends, even if one binary gave all its answers; runs without an upgrade compare messages |
| Other tests from 963b14b9 to e6f3c82d | Only `TestPendingCaptureDoesNotDelayASnapshot`, which is new. The sweep's heap limit changes no check |

## Storage, the index, the catalog, added regions and the new operations

A model that wrote none of these changes read the diffs of tests, scenarios and `internal/lab` from 643f6b4b to 30e8b266. It wrote the restorations in the first table, which nobody else has read.

| Was weaker | Now |
| --- | --- |
| A due draw could take entries during a timer backlog | The deadline checker requires that a shard's entry count does not grow once the draw is due. No defect was planted for this rule |
| The override operator | It requires a restarted survivor in a set of two voters, and a replaced partner or, with several cells, a topology newer than the configuration's. `TestRandomFaults` has that condition too. Seed 799 then stalled: during a demotion, a restarted voter awaited a replaced one, and only a third replica could be overridden. That is the documented `override --cell`, which the other simulated operator applied only to the waiting replica. It now applies it to both |
| `TestFeedsBypassAllCollectorsOfARegion` was pinned to version 3, which left version 4 without the case | `TestFeedsBypassAllCollectorsOfAPartitionedRegion` |

| Change | Verdict |
| --- | --- |
| The checker forgets a balance that a credit raises from zero, for any player who ever has a debt | Wider than needed: it covers the time before the debt too. The next read restores the balance, and the final inventory less debts is still exact. The promise check replays debts exactly |
| The checker skips mail in transit, and requires only that a moved or erased ID is empty | Right: `mail.go` and the successor's account have the value |
| The deadline checker exempts an added shard from confirmations before it has joined | Right: no read or write reaches it before |
| Odd lost-cell seeds have only an audit, and even ones no drops or trades | **A gap, in new seeds only.** No history with drops or trades is checked across a cell's restore. Every 29th seed was an ordinary one before |
| The simulator's mix has four more kinds of request, and some seeds add a region | A seed's number no longer names the same run. No limit changed |
| The load generator samples a read before it sends it, and discards the other results undecoded | The same sample. Unsampled responses were not checked before either |
| `checkSubtree` requires that a summary covers its entries, not that it is exact; it has no count per category | Follows the lazy removal. Random searches are still compared with a full scan, now also after a compaction |
| `TestNewestStoredPagesStayInMemory` counts no scans, and does not compare the chain's entries | The cache by age is gone. `chainindex` has the tests of a read's cost |
| `TestPackedQuantitiesKeepValuesAcrossSizeBoundary`, `Pool.Build` | Those types are gone; `packed_map_test.go` tests the successor |
| The expected failure of K38 is deleted | A finished drop becomes dormant instead of leaving memory. `TestFinishedDropsBecomeDormantAndKeepTheirAnswers` asserts that, and only a benchmark has its size |
| `TestQueuedCatalogUpdatesDoNotRebuildTheCatalog` allows no copy in the checkpoint, and is not built with `-race` | Stricter limits, with 15 times the updates. The revision after a restart shows that nothing is lost |
| `TestSelectionsMatchFullScan` renames 50 assets instead of 200, and sorts the IDs | Follows `rebuildDivisor`, 16 instead of 4. It now also checks before the index is built |
| `TestPatchedCatalogEqualsOneBuiltFromAllAssets` has no `DeepEqual` | Revisions share pages. It compares the encoding, both indexes and the digest |
| `checkRoutes` allows further shards; a node that is no index node may have 12 connections instead of 1 | Follows aggregators in their own group. The limit on all connections fell from 1,300 to 720. It accepts extra shards on any node, not only an aggregator |
| The counts of index nodes; a waiting search does not fall back; the rounds' pacing and the held answers | They follow the new rules, with exact expectations |
| `TestCutHoldsChangesBackUntilShardsAdvanceOrStall`, `TestReaderDoesNotWaitForARegionThatIsFarBehind` | `WaitForTimestamp` is gone. The same state and duration are asserted |
| `TestKeyRotationIncludesDepartingNodes`, `TestVerifyRejectsInvalidTokens`, K53's test, `TestURLIsRefusedAsAPath` | Stricter |
| `TestRestoreBackup`, `TestOrderBook` | Their steps moved into shared functions |
| The workload names no region that is still being added (seed 395) | A changed workload after a failure. No operator has announced that name yet, and no check changed; but no seed now sends it early |
| The workload lifts a switch as the operator account if its actor has moved (seed 124) | This reader's own change. Trading stayed off, so the draws that the run awaits could not close. No check changed |
| `TestEveryKindOfMessageHasItsShardsVersionAndEpoch` | Both versions, with the same assertion |
| The remaining files | New cases, or new signatures with the same assertions |

## Index nodes, history reuse and classes of calls

A model that wrote none of these changes read the diffs of tests, the simulator and the promise check from dd64918f to ed67968f, and the older changes that had no second reader.
It wrote the restorations in the first table, which nobody else has read.

| Was weaker | Now |
| --- | --- |
| The promise check took a `player_moved` for an abandonment if any `abandon_key` was sent under that key, even after the result | It must have started before the result |
| It exempted a new ID's `region_unreachable` whichever region that named | The region must be an earlier ID's. A falsified record violates the rule, and a real one with 14 such refusals passes. It still does not check that the region was cut off |
| `TestChurnReusesSlotsAndDropsDeadEntries` applied one shard per call, because a map's order varied its result from 161 to 166 chunks | One call again, in a sorted order: 161 each time, against the limit of 172 |

| Change | Verdict |
| --- | --- |
| `TestRoutesOf600NodesHaveFewPeers` allows 860 connections, after 700 and 720; `TestIndexNodeCounts` | A larger cost, and as tight a test. The last step adds 29 index nodes with five feeds each, and the count is 856. The limits on the WAN and on each node are unchanged |
| The operator of seed 124 | As strict. Only a switch is sent again, and only after `player_moved` or `player_erased` |
| The operator of seed 799 | It overrides only what `override --cell` does, and only while a replica of that shard awaits none but replaced machines. No checker excuses a loss after an override |
| The expected failure of K36 is deleted | Its successor allows a fifth of the history instead of half, and counts sent bytes and pages too. The deleted test's own schedule now writes 3,674 of 320,000 bytes |
| The simulator restores each lost shard to a cut of its own | It calls the product's `PlanCuts` and `FindLimit`, and has its own loop around them. The dependency check is unchanged |
| `TestSearchesRunDuringSnapshots` has 16 groups instead of 128 | A group has 1,024 items instead of 128, so the listings are the same. Searches can run at an eighth as many points of a snapshot, as in a node |
| `TestDiscardedResultKeepsTheErrorAndTheSessionToken` | Its mock answers other reads normally. The assertions are unchanged |
| The remaining files | New cases, locks or signatures, with the same assertions |
