# clients4-1: the loss of one failure domain ended every stream of a large region

- **Found by** a tester, a model.
- **How it showed.** `ledger events` and `ledger export` failed with `connection refused` in a region of 12 cells.
- **Cause.** Streams used only the aggregators, whose equal steps were a multiple of the cell size.
- **Fix.** From 36 nodes the aggregators have offsets that span the failure domains. After an aggregator has failed, a stream tries a node to which the client is connected.
- **Tests.** `TestAggregatorsSpanFailureDomains` and `TestExportSurvivesTheLossOfEveryAggregator` failed without the fix.
- **Cost.** Old and new clients of such a region use partly different aggregators.
