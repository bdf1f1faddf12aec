# operator6-5: two overlapping runs of one import both reported each player as paid

- **Found by** a tester, a model. Each player was paid once.
- **Cause.** A run counted a mint as its own if the mint's timestamp followed the run's start. Both runs send the same request and get the same response, as idempotency requires.
- **Fix.** A mint can have a `run_id` outside its payload. The key's result stores that of the attempt that executed, where a mint has no price, and every response repeats it. The tester's two runs now report 9,282 and 10,718 of 20,000 players.
  Before version 5 a response has none, and the timestamp decides as before.
- **Cost.** About 5 bytes in the key of each imported mint. A player with several mints can be paid in part by each run, and then counts in both.
- **Tests.** `TestOverlappingRunsReportEachPaymentOnce` and `TestMintReturnsTheRunIDOfItsExecution`.

| Rejected on paper | Why |
| --- | --- |
| A run's ID in the payload | Another payload gets `key_conflict`, so no import could be repeated |
| Reading the key's status first | Both runs can find it unused |
| A flag for a replayed response | A run's own retry after a lost response has it too, so a paid player would count as skipped, which fails the command |
| A lease on the import's name | After a crash, the repetition would wait for it, and a paused run would still overlap |
