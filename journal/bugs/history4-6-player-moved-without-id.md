# history4-6: a node that had missed `add-region` answered `player_moved` without the new ID

- **Found by** a tester, a model, on real processes.
- **Symptom.** The final rejection had an empty `player`.
- **Cause.** The response dropped a player whose region the layout lacked.
- **Fix.** The node has the region by the time of the answer, and builds the response with its layout of that time ([outdated-layouts.md](../outdated-layouts.md)).
- **Test.** `TestCallsBetweenNodesWithDifferentLayoutsSeeTheLaterOne`, `TestOutdatedNodeNamesTheAddedRegionInAWriteResponse`.
