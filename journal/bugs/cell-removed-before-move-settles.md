# `remove-cell` did not wait until the last move was settled

- **Found by** a model reading the operator's tools. It was not reproduced on real nodes. After a power loss just then, replicas would wait for a removed learner until an `override`.
- **Cause.** The wait ended when the leader had applied the last membership change, before a quorum had stored that it is committed.
- **Fix.** Moves, removals of cells and rolling restarts wait for that too.
- **Cost.** One commit round.
- **Test.** `TestRegionIsNotReadyUntilItsMembershipIsSettled`.
