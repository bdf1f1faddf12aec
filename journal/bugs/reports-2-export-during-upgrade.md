# reports-1, reports-2 and review-6: an export of a pruned ledger during an upgrade

**Found by** a model trying other systems' bug reports (`export_hangs_during_upgrade.py`, `export_lacks_totals_during_upgrade.py`).

**Symptoms.** Through a new node, with a leader of the first release, the export never ended. Through a node of that release, it ended with exit code 0 and summed to 40 of 4,046 gold.

**Causes.** The new node ended each attempt with a retryable error after its first batch, and any batch reset the client's deadline. The old node has no opening totals, and the clients accepted its export.

**Fix.** The node's error is `upgrade_not_finalized`, which is final for old clients too. Both clients reset their deadline only for a batch that moves the cursor or is not a connection's first.
They also read the cursor of a first-release node, whose format cannot change. If it starts a shard anywhere but at its first entry, they discard the batch and try another node.
Refusing every export by such a node would have broken those of worlds that have pruned nothing.

**Cost.** A new export of a pruned shard fails until its leader and one node of the client's region are upgraded. An export that has a cursor continues.

**Tests.** `TestExportByVersion1NodeNeverLacksOpeningTotals` and `TestExportThatAlwaysFailsAfterItsFirstBatchEnds` in `client`, and "an export refuses a node of version 1" in `sdk/typescript/test/client.test.ts`.
