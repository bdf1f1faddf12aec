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
- **Cells of five.** The first release accepted three reports after 1 s, reasoning that a silent leader had stepped down by then.
  That was wrong: a paused leader's timeouts do not run. See [No rule depends on time](#no-rule-depends-on-time).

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

## No rule depends on time

**Problem.** In a cell of five, the leader replicates a transfer to follower A only, and is paused. A restarts on an old disk, leaves
quarantine on three reports, and helps elect a successor. The old leader resumes, reaches only the fifth node, and commits with A's
forgotten acknowledgement. On real processes that gave `ok`, later `key_not_found`, and 1,601 gold against 1,001 minted.

Every option was put through `internal/lab/recoverymodel`, which has no time:

| Rule for five replicas | Result |
| --- | --- |
| Three reports | A lost entry, and two leaders through a forgotten vote |
| Each reporter increments its term | A lost entry: a lagging reporter only reaches the old leader's term |
| Reporters exceed the highest reported term | Two leaders: a silent candidate's term can be higher still |
| The same, and a pre-vote stores the candidate's term | Safe with two terms; every pre-vote costs a sync |
| Crash vectors on acknowledgements only, or counted on the replica's own disk | Two leaders |
| Crash vectors on votes, acknowledgements and reports | Safe, and survives a power loss with one node absent. It changes the log and every message |
| **Reports from all members** | **Safe. Chosen:** it changes no format, so it works beside nodes of the first release |

The cost is that a cell of five stops if one node is down and two others restart. [Demoting the dead node](demotion.md) later removed most of it.

### Membership changes

Extending the model to joint consensus found three more schedules. Each needs one old disk and applies to cells of three too.

| Schedule | States until found | Rule now |
| --- | --- | --- |
| A learner knows that its promotion is committed, campaigns and gets A's vote. A forgets that, and the other voters still report the earlier membership | 140,408 | Learners must report too, unless a settled leader of the latest term does |
| A removed voter has not applied its removal, campaigns and gets A's vote. A forgets that, and learns a membership without that voter | 114,396 | A voter leaves as a learner, and is removed once that is settled |
| A leader commits with A's forgotten acknowledgement after the voters have reported to A. It then applies its own demotion, so its log sets no floor | 2,152,148 | The reports that precede a former leader's are repeated |

The second rule stores a learner that is still an outgoing voter, which the first release would refuse to load. So it starts with cluster
version 2. Two alternatives without a format change were rejected on paper. Forbidding the leaving voter to campaign deadlocks when it has the
longest log. Refusing its vote requests needs the same for its appends, and a probe to tell it from a voter that is not known yet.

With all three rules, a promotion or a removal followed by one more entry is safe in 34M to 44M states, at two terms, with the old disk on one
chosen replica. Two successive changes did not finish in 14 GB, so the removal of the demoted learner is reasoned, not checked.

### Readiness

Readiness permits the next disk fault, and it compared the applied index with a commit index sampled 250 to 500 ms earlier. It now needs an applied
entry of the current term. A scripted test showed a second hole, which the model cannot see because it has no new replica IDs: a replica that
replaced a lost one was ready during joint consensus. A second empty disk then left one of the three outgoing voters, for good. So readiness also
needs the end of joint consensus in a synced record.

### What else reads a clock

| Rule | Why time cannot break a promise there |
| --- | --- |
| Election, quorum and handover timeouts | They only choose when Raft campaigns or steps down |
| `isCaughtUp`, `isFollowerCaughtUp` | They choose a successor, or when to promote a learner. Joint consensus is safe with any log |
| `reportLifetime` | A stale report adds or removes a learner, never a voter |
| Reads | A ReadIndex round; its timeout only repeats it |
| The scrub's minute before readiness | It bounds a search for damage, which can also arise right after any pass |

### Wrong guesses

- The repeated reports were written for a leader that loses its unsynced tail in a restart. The model found that schedule safe (12.6M states),
  because the restarted leader's own floor protects the entry. The rule was nearly deleted before the demoted leader showed it to be needed.
- Requiring all members blocked a replacement that restarted as a learner: it waited for the dead node that it replaces. The simulator found
  it in 1 of 200 seeds. A learner now needs only a settled leader and a quorum.
- A demoted lost replica stayed a learner forever if its successor on the same node became the leader, which gets no report from itself. The
  simulator found that too.
