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

At first only a shard on an initial or restored directory waited for those answers, and no shard withheld its messages.

## Marks and withheld messages

Simulator scripts showed what that left open; [bugs/K2-cell-on-old-disks.md](bugs/K2-cell-on-old-disks.md) lists them.

| Option | Verdict |
| --- | --- |
| Wait for all cells' receipts, with no timeout | An isolated region must serve, and a shard without messages is still never found |
| Witnesses store a run ID and a ledger position, with compare-and-swap | It needs replicated state and a protocol of its own. Its first run needs a majority of the witnesses, so a new world's regions cannot start one by one |
| **A mark is an ordinary message** | Chosen. Sequence numbers, checksums, receipts, backups and restores already cover it |
| Only a shard that has changed sends marks | An idle shard of the same cell passes the check, and then exports what its forked neighbor gave it during the cut. So any change in the cell counts |
| Each new leader withholds messages until it has answers | Every failover would delay remote requests by a round trip |
| The unchecked regions are replicated state | It needs a new format, and so does nothing for version 2 |
| **Each replica checks once after it loads, followers too** | Chosen. Disks go back only under a stopped process. An answer that is ahead of a follower is kept until the follower has caught up, or leads |

A replica that has just loaded its checkpoint knows less than its shard, so from version 3 an answer names the shards for which it is current.

## What cannot be decided

Take two executions. In one, a cell loses power at time *t* and restarts isolated. In the other, its disks are copied at *t*, it serves on, and it restarts
isolated on the copies. Its disks and inputs are identical, so it acts alike in both, and G8 demands that it serves in the first. A silent cell of a reachable region is the same
case, since it may be down for good. So the timeout there chooses how soon G8 wins, and no value makes it safe.

The same argument covers writes that no reachable cell has heard of, whose value can then be spent again elsewhere: the other execution is a power loss just before them.
Closing that would put a round trip to every region into each commit.
