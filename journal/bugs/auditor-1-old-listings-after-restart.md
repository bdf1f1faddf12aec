# auditor-1: a node that restarted during a cut showed sold listings without `unreachable`

- **Found by** a model checking a record of requests, on real processes, 4 of 4. Promise RD-8. Release 7db0073 has it too.
- **Symptom.** For 1.2 to 1.5 s after its start, the node's searches had a listing that the cut-off region had sold 8 s earlier, with no mark.
- **Cause.** A region counted as current for 2 s after its feed had advanced, also by a peer's old snapshot. So did one that was catching up after a cut.
- **Fix.** A listing is also marked if its shard's watermark is 2 s behind the cell's time. Searches and watches share that check.
- **Cost.** In cluster version 1, whose idle cells exchange no timestamps, the listings of a region whose clocks are 2 s slow may be marked needlessly.
- **Test.** `TestShardIsStaleWhileItsFeedAdvancesWithOldData`.
