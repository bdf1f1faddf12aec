# reader-1 and reader-2: after a killed `add-cell`, new nodes never got their topology file

- **Found by** a model testing the fix of [commands-1](commands-1-node-id-reused-after-interrupt.md), which caused both, on real processes. Promise OP-5.
- **Symptoms.** If one new node was started after the kill, the repeated command succeeded and left the other two without `world.toml`. And `sunreach dev` could not start such a world.
- **Cause.** Only the publication of a version added the missing files. The started node had published it already, and `dev` publishes nothing.
- **Fix.** Each `topology` command completes all directories before it asks any node, and so does `dev` when it reopens a world.
- **Cost.** None.
- **Tests.** `TestAddedNodeCanStartOnlyOnceItsTopologyIsRecorded` and `TestReopenedWorldCompletesTheDirectoryOfANode`.
