# U64: a panic in a request's goroutine ended the node

- **Found by** a model reading the code: nothing called `recover`. A client's retries would take such a request to each other node.
- **Fix.** Package `panics` logs and counts a panic, and each goroutine that works for a request ends there. One request of a batch, a shared read or a read of a shard's state gets `internal`.
  Otherwise the RPC ends with `unknown`, because a write may have started. An event stream ends with `unavailable`, and resumes from its cursor. A fan-out passes its goroutines' panic to their waiter, so that no partial answer is given.
- **What recovery would have broken.** A batch writer and a search batch returned to their pools by a `defer`, with another caller's responses or calls in them. A search's slot was released without one.
- **Tests.** `TestPanicOfAWriteEndsOnlyItsRPCAsUnknown`, `TestPanicOfAReadEndsTheLeastThatItCanHaveAffected`, `TestPanicOfAReadFailsOnlyThatRead`, `TestPanicOfAShardsReadEndsItsStreamsResumably`, `TestPanicOfAWatchedReadFailsOnlyItsViewers`.
- **Cost.** A deferred call for each request. Go cannot recover from a stack overflow or a concurrent map write, and a panic under a mutex without a deferred unlock leaves it locked.
