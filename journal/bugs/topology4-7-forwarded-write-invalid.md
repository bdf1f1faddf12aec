# topology4-7: a transfer to a region that was being added got `invalid_argument`

- **Found by** a tester, a model, on real processes.
- **Symptom.** A leader that heard of the region after the forwarding node answered with the final error.
- **Cause.** The shard validated the command again, by its shorter layout.
- **Fix.** A node refuses the calls of a node with more regions, and asks it for the topology ([outdated-layouts.md](../outdated-layouts.md)).
- **Test.** `TestCallsBetweenNodesWithDifferentLayoutsSeeTheLaterOne`.
