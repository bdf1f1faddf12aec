# history4-5: a stream or export ended a node that had missed `add-region`

- **Found by** a tester, a model, on real processes.
- **Symptom.** Index out of range in `Layout.AppendPlayer`.
- **Cause.** The node encoded a leader's entry with its own, shorter layout.
- **Fix.** A call completes only once the node has every region of the node that answered ([outdated-layouts.md](../outdated-layouts.md)).
- **Test.** `TestCallsBetweenNodesWithDifferentLayoutsSeeTheLaterOne`.
