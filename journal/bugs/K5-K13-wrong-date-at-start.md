# K5, K13: a cell served by any date that it started with

- **Found by** a model reading the journal, and reproduced in the simulator.
- **Symptom.** A cell that started a month ahead closed its auctions early, and its timestamps reached every region. In version 1 every region then expired keys and pruned its ledger.
- **Cause.** Nothing told a wrong date from a downtime.
- **Fix.** A cell whose date is over 4 minutes from its log's asks the other regions first. [../clocks.md](../clocks.md) has the options.
- **Built and undone.** One other cell that had kept running corrected it too, and so [moved a right cell to a wrong time](fixes13a-1-restarted-nodes-adopt-a-wrong-time.md).
- **Open.** A cell that reaches no other serves by its own date, as it must after a true downtime. So does one that reaches only one other region: that region's clocks may have
  [stopped during the downtime](date-check-regressions.md), which gives the same readings. `TestCellWithWrongDateTakesTheTimeOfTheOnlyOtherRegion` is the expected failure.
- K5, the pruning under version 1, has **ended** in cluster version 4's release: [an older world no longer serves](../cluster-version.md#versions-1-and-2-no-longer-serve).
- **Cost.** Such a start serves one round trip later, or 3 s later while a cell is silent. Two frame records from version 3.
- **Tests.** `wrong_date_test.go` of the simulator.
