# fixes13a-1: a rolling restart made a cell with right clocks adopt another region's wrong time

- **Found by** a tester, a model, on real processes. No release had it.
- **Symptom.** One region had slewed by 1.8 s, or had been suspended for 20 s. After a rolling restart the other sold a drop early, or answered `drop_not_open` after its opening.
- **Cause.** A restarted node continued from any cell whose time had run continuously since the regions last agreed. Continuity does not make a time right.
- **Fix.** The [comparison](../clocks.md#comparing-with-other-regions) sets no clock any more. It only keeps a step held, so a node's time is always that of its own cell's clocks.
- **Tests.** `TestRestartedCellKeepsItsTimeAgainstRegionsWithWrongClocks`; `restarted_nodes_adopt_wrong_region_time.py`.
- **Cost.** A cell that starts with wrong clocks, or slews, follows them as in the fourth release ([U21](U21-wrong-date-under-four-minutes.md), [K13](K5-K13-wrong-date-at-start.md)). A start no longer waits for other regions.
