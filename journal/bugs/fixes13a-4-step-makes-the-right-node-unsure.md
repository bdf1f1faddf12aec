# fixes13a-4: before finalization, one clock's step beside a dead node made the right node unsure

- **Found by** a tester, a model, on real processes. No release had it.
- **Symptom.** A minute after its peer's clock had stepped by 100 s, the node with the right clock refused every `buy_drop`.
- **Cause.** The fix of [core12-1](core12-1-suspended-node-keeps-old-time.md) takes a peer's unreported jump for its own suspension, but peers report steps only from cluster version 5. `TestAccuracyAfterFaults` had been changed to restart the peer, which hid it.
- **Fix.** A jump counts only from version 5, and that test has its former setup.
- **Tests.** `TestStepBesideADeadNodeLeavesTheRightNodeAccurate`; `step_beside_dead_node.py`.
- **Cost.** A world keeps core12-1 until it is finalized.
