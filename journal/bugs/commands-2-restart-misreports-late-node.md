# commands-2: `restart` said that a node which had just died had an old binary

- **Found by** a model testing the operator's tools, 3 of 3. The command waited, as it must.
- **Cause.** A node that misses the [second status request](restart-uses-old-reports.md) gets an empty report, which was read as one of cluster version 1.
- **Fix.** The report is marked, and its problem says that the node did not answer within 1 s. `restart` keeps waiting while a member is always that slow, because stopping another is then unsafe.
- **Cost.** None.
- **Test.** `TestFreshStatusOmitsReplicasOfNodeThatFailsWhileAnotherIsSilent`, which now checks the message too.
