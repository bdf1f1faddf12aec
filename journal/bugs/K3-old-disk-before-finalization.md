# K3: in cluster version 1 one old disk can lose an acknowledged write

**Found by.** A model reading the docs and the journal.

**How it showed.** The model checker has both schedules: `direct-removal` and `three-reports-forgotten-entry` of `TestWeakerRulesAreUnsafe`.

**Cause.** Version 1 cannot store a voter that leaves as a learner. And a node of 0328a7b in a cell of five stops waiting for the last report.

**Fix.** The first needs a voter that is removed while it runs. The `topology` commands move no shard in version 1, and replace a running node only with `--immediately`.
Demoting voters one at a time would fit the format, but a restarted node of 0328a7b does not ask learners.

The second had no fix but the upgrade: the rule is in the released binary, and holds when all five nodes run that.

**Ended** in cluster version 4's release: [an older world no longer serves](../cluster-version.md#versions-1-and-2-no-longer-serve). Its checks went, with the test that ran the first release.
