# U73: a snapshot starts again at each change of leader

- **Found by** a model reading the journal. **Open.** `TestSnapshotContinuesAfterAChangeOfLeader` is the expected failure: after one handover, a replica has received 128 kB for a snapshot of 64 kB.
- **Cause.** A snapshot is the leader's own checkpoint. The next leader's has another index, so the received part does not fit it. Only the [history](../history-transfer.md) is copied apart from the snapshot.
- **Not tried.** Letting the former leader finish. The receiver stores chunks only from the current leader, and the new one would have to keep its log from the other's index on.
