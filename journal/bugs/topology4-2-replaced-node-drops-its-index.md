# topology4-2: a replaced node discarded its index before its successor ran

- **Found by** a tester, a model.
- **How it showed.** One more lost machine then stopped all searches and leaderboards.
- **Cause.** The role passed to the successor with the topology.
- **Fix.** That of [topology4-1](topology4-1-remove-cell-stops-searches.md).
- **Tests.** `TestReplacedNodeKeepsItsIndexWhileItsSuccessorHasNotStarted` failed without the fix.
- **Cost.** That of topology4-1.
