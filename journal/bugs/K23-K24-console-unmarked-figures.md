# K23, K24: the console showed partial or stale figures as if they were complete

- **Found by** a model testing the console during faults, and reproduced by the tests below.
- **Symptom.** With a dead cell: "No drop has been created", an outbox of 0, partial money totals, and refusals counted as reads and as writes of 0.0 ms. With a stalled
  server: "Healthy" for as long as the request hung. During a cut: unmarked buckets and prices, two views that ignored "As seen from", and one isolated node drawn as cut links.
- **Cause.** Each view summed whatever had answered, and the poll had no timeout. A node counted every completed call, whatever its outcome.
- **Fix.** The views say how many shards do not answer, and which regions are stale. The page reports stale data after 5 s without an answer. A link is cut only if no node of
  the source region reaches the other; otherwise the nodes are marked. A node leaves refusals out of `reads_total` and `write_duration_seconds`.
- **Cost.** Those two metrics change their meaning slightly. `writes_total` still counts refusals, by code.
- **Tests.** `browser/incidents.test.js`, `TestRefusalsCountAsNeitherReadsNorWriteLatency`.
