# moves4-6: a source node on an empty disk was ready without the moving shard

- **Found by** a tester, a model.
- **How it showed.** The next permitted disk fault stopped the shard, or with moves4-3 left no copy of it.
- **Cause.** A node created, and a leader added, replicas only for the placement.
- **Fix.** The shard is unconfirmed on that node, and its leader invites it to rebuild the replica. See [the design](../deleted-replicas.md).
- **Tests.** `TestSourceNodesAreRebuiltDuringAMove` and `TestOneOfTwoSourceVotersIsRebuiltDuringAMove` failed before.
- **Cost.** A source node may copy a shard that leaves soon after. It needs cluster version 5.
