# moves4-3: a node that was demoted during a move deleted its replica

- **Found by** a tester, a model.
- **How it showed.** The shard kept two voters although its three nodes ran, and the next crash stopped it.
- **Cause.** The leader removed every learner outside the placement.
- **Fix.** The nodes of the voters' cell keep their members, and so does a departing node while there is a vacancy. `status` names such a demoted node. See [the design](../deleted-replicas.md).
- **Tests.** `TestSourceNodeIsPromotedDuringAMove` and `TestSourceNodeIsReplacedDuringAMove` failed before.
- **Cost.** None.
