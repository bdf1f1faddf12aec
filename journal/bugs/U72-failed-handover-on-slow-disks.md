# U72: on slow disks, a failed handover stops a shard's writes for seconds (partly open)

- **Found by** a model reading the journal. No document states a limit, so the tests use the time of a handover that succeeds: three log writes.
- **Cause.** A leader proposes nothing during a handover, whose timeout grows with the latency, up to 4 s. A shorter one [caused election storms](handover-6-stalled-disk-election-storm.md), because a successor that campaigns late deposes the leader.
- **Fix.** A successor that lacks entries has not been asked to campaign, so that risk does not exist. The handover now ends once the successor is one of its own log writes, plus 400 ms, behind the quorum. `TestHandoverToAStalledSuccessorStopsWritesNoLongerThanOneThatSucceeds` failed before.
- **Failed attempt.** Using the successor's current round trip changed nothing, because its stalled write raises that. The value is now from the handover's start.
- **Open.** Once it is asked, the successor's vote can wait for a write in progress and then takes one. Until two writes have passed, a stall looks like that, and the next commit takes a third. So no timeout both stays below three writes and spares a working successor. `TestFailedHandoverOnSlowDisksStopsWritesOnlyBriefly` is the expected failure; it now stalls the disk during the vote.

The longest gap between two writes of a simulated cell of three, over five offsets between the disks:

| The successor's disk stalls | Log writes of 0.12 s, before | After | Of 1 s, before | After |
| --- | --- | --- | --- | --- |
| Never | 0.33 to 0.49 s | The same | 2.6 to 3.0 s | The same |
| At the start | Up to 0.74 s | Up to 0.65 s | 3.5 to 3.6 s | 3.0 s: the next handover, which succeeds |
| During its vote | Up to 0.78 s | The same | 3.7 to 4.0 s | The same |
| After its vote, so that it leads and must hand over itself | Up to 0.98 s | The same | 5.8 to 6.2 s | The same |
