# Receipts that leave memory

**Problem.** A receipt must never be paid twice, so its owner keeps it for ever, and apply reads only memory ([U77](bugs/U77-memory-only-grows.md)). Old idempotency keys are read by the leader
before it proposes, but a receipt is decided on a message, which cannot be refused and repeated. Only the last option was built; the others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| History records, like closed listings and old keys | A snapshot omits history and a repair can lack it, so an absent record would not prove a new receipt. It also needs a migration, and a reversal changes a record |
| The leader holds the message until it has read the store | It decodes every market message on the event loop, and stops the lane for a disk read. An entry whose evidence is missing or outdated has no safe result |
| Apply reads the store | A disk error or stall inside apply, on every replica |
| Packed rows | About a third of the memory, and still without a bound |
| **Rows stay in the live state's records, and the request waits in the replicated state** | Chosen |

The stored rows are unchanged, so snapshots, backups, the archive, repairs and the audit treat them as before, and an upgrade migrates nothing. Every failure of the lookup leaves the request waiting.

- **Determinism.** Replicas evict at different times. But all have each row that changed in the last 10 s of the log, and the same Bloom filter, which depends only on the set of rows.
  A request is decided at once if the filter lacks its row key or its row is recent. Any other joins a queue.
- **Evidence.** The leader reads the rows of the queue's first 256 requests, and logs them with the timestamp of its state. Replicas reload the rows that they lack, and run the unchanged rules.
  Evidence older than 10 s is ignored, so any change since the lookup is in memory and prevails.
- **Collisions.** A row key is 64 bits of the receipt's key, with linear probing. The evidence has the whole run, and is inconclusive if another receipt has extended that since.
  A first draft read the run from the store alone. That misses a row which the leader has yet to store and a follower has evicted, so the leader's memory overrides its store.
- **Hash.** The state's hash keeps a sum over the evicted rows, so it does not depend on the evictions.
