# A node refused buys until `replace-node` was completed

- **Found by** a model testing the [bounds of a node's time](time-stays-early-after-start-during-delay.md) on real processes. Those bounds introduced it.
- **Symptom.** With right clocks and no delay, the successor in a cell of five with a dead node, or a restarted departing node, answered `unavailable` to every `buy_drop`.
- **Cause.** A node needs a report from each live peer that it has selected, but reported only to its own selection. During a replacement the selections are not symmetric.
- **Fix.** A node reports to every peer of its cell that it hears.
- **Cost.** One more report per departing node every 250 ms. No format changes.
- **Test.** `TestNodesMeasureTimeDuringReplacement`.
