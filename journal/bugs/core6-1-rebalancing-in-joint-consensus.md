# core6-1: a promotion beside a slow disk left shards without a leader

- **Found by** a tester, a model.
- **How it showed.** A demoted node returned while the other follower's writes took 1 to 3 s. Shards had no leader for up to 83 s.
- **Cause.** The leader rebalanced to the new voter during joint consensus, when its election needs the slow disk's vote.
- **Fix.** A leader that is not impaired does not rebalance until the change is settled.
- **Tests.** `TestPromotionBesideASlowDiskKeepsTheLeader` failed before.
- **Cost.** Rebalancing waits for the change.
