# fixes18b-3: a longer retention made a deleted location needed again

- **Found by** a tester, a model, on real processes. It was a regression of [fixes15a-5](fixes15a-5-down-cell-keeps-record.md).
- **How it showed.** While a region was lost, the previous location was deleted once nothing named it. After `archive enable --retention 1h` it was named again, and both restores refused.
- **Cause.** Being obsolete was derived from the current retention, and the record stays while a cell is down.
- **Fix.** An `enable` that raises the retention judges the records by the previous one, and stores `was_obsolete` in them. A copied shard's later upload to that location still overrides it.
- **Test.** `TestLocationSchedules`, `TestRandomLocationSchedules`.
- **Cost.** Such an `enable` opens the predecessors once more. If it is interrupted between saving the settings and that step, the location is named again, until the retention is lowered and raised once more.
