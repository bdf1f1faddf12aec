# U73: a snapshot started again at each change of leader

- **Found by** a model reading the journal.
- **How it showed.** After one handover, a replica had received 131 kB for a snapshot of 64 kB.
- **Cause.** A snapshot is the leader's own checkpoint. The next leader's has another index, so the received part does not fit it, and the receiver stored chunks only from the current leader.
- **Fix.** A snapshot is committed state, so its sender finishes it without leading (`inherited_snapshot.go`). The recipient tells the next leader its index with each heartbeat response, and that leader sends no other while its log or archive can continue from there. After 1 s without a chunk the notices end. The recipient acknowledges the snapshot to the current leader, and discards it if an `override` has forced a membership meanwhile.
- **Why the history rule holds.** The sender has decided before its first chunk whether to omit the history. The next leader counts on a follower's history only once that has applied all that the leader had at its election, and Raft then ignores the snapshot.
- **Rejected on paper.** Letting the recipient refuse the second snapshot: the leader would read its first chunks again at every tick, and only it knows whether its log continues the first.
- **Tests.** `TestSnapshotContinuesAfterAChangeOfLeader` failed before, for a handover and for a pause. `TestNextLeaderSendsASnapshotIfTheSenderHasStopped` checks the fallback.
- **Cost.** A snapshot waits for one heartbeat response, and for 1.4 s after its sender's process has ended, when it does start again: no other node has that checkpoint. It needs cluster version 5.
