# `override` took effect, and failed with "nothing has changed"

- **Found by** a model testing the operator's tools. Two replicas were blocked, and it overrode the one with the shorter log. The command failed after 10 s per shard, sometimes with "the node does not answer", and `status` advised the same override again. Promise OP-2.
- **Cause.** The released replica still counted as blocked, because [its floor is the answering peer's log](../../docs/replication.md). The last poll's RPC could also expire before its context did, and its error replaced the true one.
- **Fix.** A released replica is not blocked while a peer that has reached its floor answers. The end of a quarantine counts as an effect. `PollUntil` ignores an error from after the deadline.
- **Cost.** None.
- **Test.** `TestOverrideOnOldDiskRespectsLongerLogOfAnsweringPeer`.
