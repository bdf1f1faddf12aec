# Repeating a killed `replace-node` left its running successor outside the topology

- **Found by** a model testing [the withdrawal of such a removal](command-publishes-successors-unpublished-removal.md), which caused it. The repetition failed with a false "is running", or created a second successor at the same address. `status` showed a stopped node as up. Promise OP-5.
- **Cause.** Every command withdrew the removal, and any answer at a node's address counted as that node's.
- **Fix.** The repetition checks the removal again, and publishes it if the successor runs. An answer with another node ID is an error that names that node, and so does a withdrawal.
- **Cost.** One more status request before a withdrawal.
- **Tests.** `TestRepeatedReplacementKeepsItsRunningSuccessor` and `TestAnswerOfAnotherNodeIsNoReport`.
