# clients6-6: a cut between cells failed writes to shards that the Go client could reach

- **Found by** a tester, a model.
- **How it showed.** In a region of 27 nodes, most clients' writes for the isolated cell ended `unknown` after 10 s.
- **Cause.** The client connected to a leader only for a high rate, and each other node held an attempt for 4 s.
- **Fix.** After a shard's failure the client connects to its last reported leader and that node's neighbors, and sends there for a minute. Nodes bypass the cut if they can, and otherwise refuse at once. See [the design](../route-discovery.md).
- **Tests.** `TestClientConnectsToTheCellOfAShardThatOtherNodesCannotReach` failed without the fix.
- **Cost.** Connections to up to three more nodes per failed shard, for a minute.
