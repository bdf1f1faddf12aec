# A follower whose disk stalled during a membership change blocked a peer's restart

**Found by** a tester, a model, by reading. A test in simulated time confirmed it.

**Symptom.** In a cell of five, one node dies, and a second one's disk stalls just before the demotion. A third restarts, and waits for the second until its disk resumes. The shard commits nothing, although three disks work.

**Cause.** A replica answers no probe while it has a committed membership change that it has not applied, and Raft applies only written entries. The follower still answers heartbeats, so it is not demoted either.

**Fix.** Once its write is 400 ms old, a follower reports if no unapplied change is among its written entries. It has acknowledged no such change, so no leader has counted it towards settling one. Its configuration is the one that it
would report had the append been delayed. A leader, and a replica that is switching to a snapshot, still withhold the report.

**Rejected.** Withholding heartbeat responses too: the demotion then takes 20 s, and a cell with one demoted node cannot demote a second.

**Cost.** Each probe of such a follower scans its unapplied entries.

**Test.** `TestRestartDoesNotWaitForFollowerThatStallsDuringAMembershipChange` times out without the fix.
