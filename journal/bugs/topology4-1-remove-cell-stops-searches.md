# topology4-1: `remove-cell` stopped a region's searches

- **Found by** a tester, a model.
- **How it showed.** With 400,000 listings, every node refused searches for over 2 s.
- **Cause.** The removal swapped the roles of all later nodes, and each discarded its index as the others began to load.
- **Fix.** A former index node keeps its index current and serves, and every node keeps its former peers, until two successors have a complete index. Stable roles were the alternative, but would not cover a replacement.
- **Tests.** `TestKeptIndexStaysCurrentWithoutItsRegionsIndexNodes` and `TestReplacedNodeKeepsItsIndexWhileItsSuccessorHasNotStarted` failed without the fix.
- **Cost.** Until the successors have loaded, a former index node keeps that memory, and gets the other regions' feeds across the WAN itself.
