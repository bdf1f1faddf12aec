# operator17-3: one lost link makes a whole region bypass its standby (open)

- **Found by** a tester, a model. Also in c57a456f.
- **How it shows.** With one link cut between a leader and its standby, transfers took 4.4 and 5.3 s, and the world was unprotected until the heal. `status` says so, and a restore is then correct or refuses.
- **Cause.** `Gate.updateTarget` selects by each leader's own probes. The cut leader ships to the second candidate and the others to the first, so neither has the whole scope.
- **Considered, not built.**
  - Shipping to the next candidate too while the watermark lags. A leader cannot tell this fault from a slow link, on which it would double the traffic.
  - A standby that stops answering while it lacks one shard. It cannot tell the fault from a dead leader, so every node's loss would move the standby.
  - The likely fix: the cut leader tells the second candidate that it needs it, which tells the scope's other leaders. That needs new records of cluster version 5.
- **Test.** `TestLostLinkBetweenOneLeaderAndItsStandbyKeepsTheProtection`, an expected failure.
