# core12-1: beside a dead node, a suspended node stayed certain of the old time

- **Found by** a tester, a model, on real processes whose monotonic clocks stood still.
- **Symptom.** After a suspension of 30 s the node answered `drop_not_open` for a drop that its peer was selling, and accepted an expired token.
- **Cause.** The previous interval advances by the monotonic clock. The round of two clocks contained it, so it stayed accurate, and it excluded the node's own right wall clock.
- **Fix.** A peer's steady clock holds its steps. So from cluster version 5, if it jumps forward within one process, and the peer has reported no such step, a node that the majority needs raises its upper bound to it. Its wall clock then forms a majority with the peer, or the node stays unsure.
  Until the first sample after it, a step of the own wall clock also counts towards the upper bound.
- **Rejected.** `CLOCK_BOOTTIME` does not see a hypervisor's pause. Widening the interval itself by any own step would let one stepped clock and one peer that restarted with that date replace a right time.
- **What failed.** Widening in a full cell too made the right nodes unsure for a round after one wrong clock had jumped, which delayed a handover in `TestFailoverTime`.
- **Tests.** `TestIntervalContainsTrueTimeAfterASuspensionBesideADeadNode`; `suspended_node_keeps_old_time.py`.
- **Cost.** One subtraction for each sample. Beside a dead node, a step forward refuses the dates within it for about 150 ms.
- **Limit.** By reasoning, a node whose wall clock stood still too cannot know until its first sample, or at all if its only peer restarted meanwhile or the suspension was under 500 ms.
