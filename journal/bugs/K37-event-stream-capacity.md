**Fix.** The shard's leader selects the entries, and a node's streams share one catch-up: see [event-stream-cost.md](../event-stream-cost.md). Until a world is finalized at version 4, leaders do not filter, so K37 remains there.

**Tests.** `TestStreamFollowsABusyRemoteShard` and `TestResumedStreamsShareTheirReads` in `internal/service/history`.
