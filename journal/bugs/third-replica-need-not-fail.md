# A test expected a malformed message to fail all three replicas

- **Found by** CI, once. In `TestMalformedMessageStopsOnlyItsShard` two replicas failed at the entry, and the third stayed without a leader.
- **Cause.** A replica applies only what it knows to be committed. If the other two fail before they tell it, it never does. The test was wrong to wait for it.
- **Fix.** The test waits for a majority, and checks the status, the metric and the readiness of each replica that has failed. The checks that the other shards serve are unchanged.
- **Limit.** That third node fails `/readyz`, as for any shard without a leader, while the other two serve the cell's other shards. 72 further runs did not meet this schedule, so the new branch has not run.
