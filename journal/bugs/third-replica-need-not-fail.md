# A test expected a malformed message to fail all three replicas

- **Found by** CI, once. In `TestMalformedMessageStopsOnlyItsShard` two replicas failed at the entry, and the third stayed without a leader.
- **Cause.** By a second reader, a model: if two replicas fail before the third has the entry, they vote but cannot lead, and its log is too short to win. The test was wrong to wait for it.
- **Fix.** The test waits for a majority, and checks the status, the metric and the readiness of each replica that has failed. It polls for the unavailable world, because the third may lead briefly. The checks that the other shards serve are unchanged.
- **Limit.** That third node fails `/readyz`, as for any shard without a leader, while the other two serve the cell's other shards. 72 further runs did not meet this schedule, so the new branch has not run.
