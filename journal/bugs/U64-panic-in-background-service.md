# U64: a panic in a background service ended the node

- **Found by** a model reading the code. No input is known that causes one, so the tests inject it.
- **Cause.** These goroutines had no `recover`, although nothing that they hold is the only copy. Every node mirrors the same listings, so one bad listing would have ended all index nodes.

| Service | After a panic |
| --- | --- |
| Search index, feeds, leaderboards, watches | `derived.Supervisor` discards the whole `Service` and starts an empty one. Each local replica publishes a snapshot with its next entry, and peers supply the rest. Waiting watches get `unavailable` |
| Archive uploads | All end, and a new `Uploader` resumes from what the archive has. A download's panic is its error |
| The node's polls, the archive repair's loop, the slow-request reporter | They run again |
| Event streams, metrics | A stream's dispatcher and the Prometheus registry recovered already |

Each panic is logged and counted like the others. The delay before a restart doubles from 100 ms to a minute.

- **What recovery would have broken.** The index's writer held its locks without a `defer`, so searches would have waited for ever, or with one read half a change. It now poisons the lock, and later users fail.
  A feed's mutex, which a replica's turn takes, is released by a `defer`. A snapshot that panicked while that mutex was released would have unlocked it twice, which is fatal.
- **Rejected without a build.** Restarting only the goroutine continues on a half-changed index. Restarting the whole run, as after corruption, takes the node's shards down with each repetition.
- **Tests.** `TestPanicOfABackgroundTaskReloadsTheListings`, `TestPanicOfAWriterLeavesNoUserOfTheIndexWaiting`, `TestPanicOfOneUploadEndsAllAndContinuesInRun`, `TestPollingContinuesAfterAPanic`.
- **Cost.** A mutex and a deferred call for each applied entry. After a restart, each local replica spends one turn on its snapshot, and the node's searches lack regions until it has loaded them.
- **Still fatal.** The event loop, the log and store tasks and the transport. They hold the Raft state of all shards: after half a step a node could vote twice or acknowledge an entry that it has not stored.
  The only safe state to resume from is the disk's, which is what a restart of the process loads, and the cell tolerates that as it does any crash.
