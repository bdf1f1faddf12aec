# operator6-5: two overlapping runs of one import both report each player as paid

- **Found by** a tester, a model. **Open.** `TestOverlappingRunsReportEachPaymentOnce` is the expected failure. Each player is paid once.
- **Cause.** A run counts a mint as its own if the mint's timestamp follows the run's start.
- **Why the importer cannot decide it.** Both runs send the same request and get the same response, as idempotency requires. These options were rejected on paper:

| Option | Why not |
| --- | --- |
| A run's ID in the request | Another payload gets `key_conflict`, so no import could be repeated |
| Reading the key's status first | Both runs can find it unused |
| A flag for a replayed response | A run's own retry after a lost response has it too, so a paid player would count as skipped, which fails the command |
| A lease on the import's name | After a crash, the repetition would wait for it, and a paused run would still overlap |

An exact count needs the ID of the executing run in the key's record, outside the payload, and in the response. That is a change of the API and of the stored keys.
