# Restarting safely with any disk

**Problem.** etcd's Raft trusts the disk. A replica with an empty or old one can elect a leader that lacks acknowledged writes,
and an old copy looks exactly like an earlier crash.

**Choice.** Every start is quarantined until the peers have reported (docs/replication.md). These parts were not obvious.

- **Fencing the earlier run.** Incarnations are random, because a counter would roll back with the disk. A list of retired
  incarnations fails when a frame of an unseen older run arrives after the new run's. A challenge that the new run must echo, and
  that is redrawn on acceptance, orders runs with no stored state.
- **An old disk under a live leader.** The leader's progress never decreases within a term. Comparing its match index with the log
  length is not enough: an old disk can hold a longer, uncommitted tail, which a heartbeat would then commit. The report carries
  the entry's term, and a mismatch raises the term.
- **Which voters to ask.** Asking those of the replica's own configuration blocks forever once they have been replaced. Asking
  those of the newest one is safe only if adjacent configurations cover each other, so every voter change is joint.
- **When a removed replica may delete itself.** Not when it sees its removal: the new voters may not know that it is committed,
  and would then need the old majority. It waits for a leader that has committed an entry appended after the change.
- **Cells of five.** Three reports intersect every quorum, but the silent fourth may be a leader that still counts a forgotten
  acknowledgement. The replica accepts three only from probes sent 1 s after its start, by when such a leader has stepped down or
  been replaced. That is a timing argument, not a proof; it matters only with an old disk, a paused leader and a message delayed
  for the whole time. Cells of three do not depend on it.

## What testing found

Seeded faults over a small state machine found no safety failure, and the tests found four liveness failures:

| Found by | Failure |
| --- | --- |
| Seed 903 of the first 2,700 | A node ignored frames addressed to its earlier run without answering, so a peer outside its cell never finished the handshake |
| The scripted shard move | The successor had no session with the old cell, lost its votes, and writes stopped for 460 ms. The first guess, that the handover overtook the membership change, was wrong here, though it is possible and is now handled |
| The whole-system simulator | The leader truncated its log while a follower loaded a snapshot, so the follower needed another, without end |
| The whole-system simulator, 1 seed of 500 | A message from the leader in the same cycle as a connection reset left Raft with a leader that the host had forgotten. The replica never timed it out, and ignored every pre-vote |

Ten defects were then planted, one at a time, and run against the scripted tests and 100 seeds:

| Defect | Caught by |
| --- | --- |
| No quarantine; no check of the leader's match index | Scripted tests |
| No floor | Scripted tests, 8 seeds |
| Acknowledging before the sync | A scripted test, 38 seeds |
| Reads without a leadership check | Scripted tests, 74 seeds |
| Recycling log that only an unflushed checkpoint covers | 52 seeds |
| No fence for an earlier run | 1 seed |
| Voting in a reported term; sending MsgVote before the term is synced; not learning a commit from a report | Nothing |

The last three need interleavings that random faults did not produce. They and the fence now have tests that play the peers
message by message.
