# Auditing keys and provenance

**Problem.** A replica or a backup without any idempotency keys or provenance passed the audit. Such a replica executes retries again once it leads.

**Between replicas.** Hashing the stored records does not work for keys: each checkpoint writes its own run of pages, and expired keys are deleted
at different times. So the audit sums a hash of each row, by expiry step, and leaves out the steps below the watermark. Every other record of the history
is hashed as it is, a kind that is added later included. 120 simulator seeds, which audit all replicas during faults, gave no false violation.

**In one replica**, which is all that a backup has:

| Option | Verdict |
| --- | --- |
| Recompute the table's hash | It depends on the order of insertion, and covers expired keys |
| Find a key for each ledger entry | Unsound: a key dated 23 hours ago expires an hour after its write. It also needs a day's keys in memory |
| Back up two replicas and compare them | Doubles the export, and fails while a cell has one ready replica |
| Store counts by the key's own date | Chosen. It is a new stored field, so it counts only keys of cluster version 2 |

A count covers 70 minutes, so a day takes about 21. The bucket that is partly expired is not checked. For keys of version 1, the audit only
reports a store that has no key although the ledger has a write of the last hour.

Provenance needs no new record: its entries are never pruned, so for a unique item type they sum to the ledger's totals.
Two lost records that cancel each other, and a lost closed listing, are found only by comparing replicas.
