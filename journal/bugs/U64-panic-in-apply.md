# U64: a panic in one shard's apply ended its whole cell, at each start

- **Found by** a model reading the code and the journal. It is also the crash of U46, by a malformed message.
- **Symptom.** Apply panics on a committed entry that it cannot apply, because skipping it would lose value. Each node of the cell ended with all its shards, and again after each start.
- **Fix.** A shard's queue catches the panic of a turn. The replica discards its state, with any checkpoint that it was encoding, and its unanswered calls return to the router, so none is answered from half an entry.
  It keeps its checkpoint and log, votes, and never leads. `status` shows the state `failed` with the cause, and `SunreachReplicaFailed` fires. A start tries again, so a corrected binary continues without a loss.
  A panic while loading a checkpoint has the same effect.

What else a stopped replica would have taken down:

| Hazard | Rule |
| --- | --- |
| It takes no checkpoint, so it would pin the shared log until the disk is full | Its entries are written again into the newest segment |
| If only it has failed, its log would grow in memory | It stores 256 further entries, which lets a peer commit the entry and fail or continue. Then it lags, and a snapshot may replace it |
| All three nodes would leave the load balancer | `/readyz` ignores a failed replica whose shard has no leader. With a leader it fails, which stops the rollout of a bad binary |
| A node that is loading a replica avoids leading others | A failed replica does not count as loading |

- **Not built.** Skipping the entry, which loses value, and a logged halt, which needs the apply that has failed. Simulations and tests do not catch panics, so they still end at one.
- **Tests.** `TestMalformedMessageStopsOnlyItsShard` on real processes, `TestEntryThatPanicsStopsOnlyItsShardAndStaysInTheLog`, `TestShardContinuesWithoutALeaderThatHasPanicked`.
- **Cost.** One deferred call per turn. The shard stays down until its binary is corrected, or the world is restored. A panic on the event loop itself still ends the node.
- **Still open.** [Background services](U64-panic-in-background-service.md) restart, but a panic of the event loop does not.
