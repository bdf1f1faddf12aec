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
