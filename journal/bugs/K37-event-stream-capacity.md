# K37 and K54: the capacity of event streams (open)

**Found by** a model reading the journal, and reproduced in the history service's test world, with round trips of 250 ms.

| ID | What the test shows | Cause |
| --- | --- | --- |
| K37 | After 4 s at 50,000 entries/s on a remote shard, an event takes over 8 round trips. It does arrive | A shard's ledger is read in order, 64 KiB per round trip |
| K54 | 20 streams that resume from one cursor make over twice the reads of one | Each stream catches up by itself, and shares reads only afterwards |

**Not fixed.** Both are limits of throughput, and no event is skipped: a stream that falls behind the retention gets `cursor_expired`. No fix was built.
Larger reads for K37 would multiply each stream's memory and its share of a link that carries live requests, so they need a budget for the node and measurements under load.
K54 needs a shared catch-up. Its stalls of other requests were not measured again.

**Tests.** The expected failures `TestStreamFollowsABusyRemoteShard` and `TestResumedStreamsShareTheirReads` in `internal/service/history`.
