# K23, K24: the console showed partial or stale figures as if they were complete

- **Found by** a model testing the console during faults, and reproduced by the tests below.
- **Symptom.** With a dead cell: "No drop has been created", an outbox of 0, partial money totals, and refusals counted as reads and as writes of 0.0 ms. With a stalled
  server: "Healthy" for as long as the request hung. During a cut: unmarked buckets and prices, two views that ignored "As seen from", and one isolated node drawn as cut links.
- **Cause.** Each view summed whatever had answered, and the poll had no timeout. A node counted every completed call, whatever its outcome.
- **Fix.** The views say how many shards do not answer, and which regions are stale. The page reports stale data after 5 s without an answer. A link is cut only if no node of
  the source region reaches the other; otherwise the nodes are marked. A node leaves refusals out of `reads_total` and `write_duration_seconds`.
- **Cost.** Those two metrics change their meaning slightly. `writes_total` still counts refusals, by code.
- **Tests.** `browser/incidents.test.js`, `TestRefusalsCountAsNeitherReadsNorWriteLatency`.

The same cause recurred in 959f11a: each view decided for itself whether its values were current.

| | Symptom | Fix | Test |
| --- | --- | --- | --- |
| console-1 | The money supply fell by 5,000,000 under a green "Conserved", from the one stale replica that answered | A shard counts only if a majority of its voters report its leader's term. Requiring only a leader would admit one that was paused | `TestOverviewCountsNoReplicaThatMayBeStale`, `incidents.test.js` |
| console-2 | A search omitted a cut region's listings, unmarked | The page names the API's `stale_regions` | `partition.test.js` |
| console-3 | Controls and Player kept the values of their first read | Every read goes through `Resource`, which polls and shows the age of an old value | `console.test.js`, `views.test.js` |
| console-4 | Another region answered unmarked, and a reschedule a week ahead warned of sales | Every read returns its region. The warning follows `drop_announced`, or in version 3 whether the deadline has passed | `incidents.test.js`, `TestWarningNamesOnlyWhatCanHaveHappened` |
