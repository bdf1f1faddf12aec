# moves4-5: after a restart during a move, two shards on one node exchanged no message

- **Found by** a tester, a model.
- **How it showed.** Transfers to and from the moving shard were accepted, and did not arrive in 40 s.
- **Cause.** The divergence check asked the placement's cell, which was down, or the next hop, of which the shard's own leader has none.
- **Fix.** A current replica on the same node answers.
- **Tests.** `TestLocalReplicaAnswersForAShardOfAnotherCell` failed before.
- **Cost.** None.
