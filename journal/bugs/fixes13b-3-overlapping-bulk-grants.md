# fixes13b-3: overlapping runs of `bulk` both reported a player as `done`

- **Found by** a tester, a model: 8,069 and 9,766 `done` for 10,000 players, each of whom was paid once.
- **Cause.** A run read the key's status before its write, and the other run executed the key in between.
- **Fix.** Every write of a job has its run's `run_id`, as an import's mint does, and is `done_earlier` if the response has another. That needs cluster version 5.
  The stored result has it in a field that the operation does not use. A freeze is pending until every shard has confirmed it, so its hold keeps the `run_id` until then.
- **Tests.** `TestOnlyOneOfOverlappingRunsReportsDone`, `TestMintReturnsTheRunIDOfItsExecution`, `TestClawBackAndFreezeReturnTheRunIDOfTheirExecution`.
- **Cost.** Up to 5 bytes in the key's record of such a write.
- **Rejected.** A field of its own in every result, which would grow the results of all writes in memory from 56 to 64 bytes.
