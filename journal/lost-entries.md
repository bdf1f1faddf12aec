# A shard that has lost entries

## Problem

With all disks of a cell deleted and its initial directories copied back, the cell started as a new one. It minted a serial that
another region already held, and that region dropped its transfers as duplicates. `status` said ok. Quarantine cannot see this,
because all replicas agree.

## Design

Only another shard can know, from what it has applied and what was acknowledged to it: a *receipt*.

- **Sequence numbers are not enough.** Behind a partition the shard passes the peer's mark again. So both ends keep a running checksum of the
  channel. It starts at the first message of version 2, which lets it start in the middle of an old channel with no agreement between the ends.
  A segment has the checksum before its first message, so the receiver applies nothing from a fork.
- **The leader must not decide.** A deposed leader also sees acknowledgements beyond its outbox. So it only logs the receipt. If that entry commits, it follows every
  entry that the receipt can result from, and apply's comparison is exact. A wrong suspicion costs only its bytes in the log.
- **Halting is replicated state,** so a restart does not clear it. Time still advances, or the region's searches and every audit would stall too.

## Finding it early

| Option | Result |
| --- | --- |
| Only on acknowledgements | An idle or locally trading shard is never found, and mints old serials meanwhile |
| Peers probe on each leader announcement | They ignore an announcement of a lower term, which is exactly this case, and a partition loses it |
| A random ID at a directory's first start, remembered by peers | Finds initial directories only, not other old disks, and a node that starts late looks the same |
| Compare Raft terms | A stale leader's entry can commit after a higher term was announced, so it has false positives |
| **Each new leader asks one node of every other cell, until it answers** | Chosen. Followers can answer, since receipts are committed facts |

A shard on an initial or restored directory also waits for those answers before its first entry, for at most 2 s, because a world's cells start in any order.

## Limits

- A shard that never exchanged a message leaves no receipt. A first message to a witness would close that, at the cost of a queued message whenever a region starts alone.
- Behind a partition, or on old disks that are not initial ones, the shard serves until an answer arrives.
- Of a large region only the gateway's cell is asked. Its other cells notice at the shard's next message to them.
