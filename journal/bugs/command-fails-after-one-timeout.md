# One request that timed out ended a rolling restart or a topology command

- **Found by** CI on a machine that other work had saturated. `TestRollingRestart` and `TestTopologyCommandUpdatesNodeThatGossipCannotReach` each failed once.
- **Cause.** A node took over 5 s to answer. `restart` read a node's status once more after it had found the region ready, and a topology command asked for the topology once.
- **Fix.** `restart` uses the status from its wait. A topology command repeats its first request twice if that times out.
- **Cost.** A topology command can take 15 s to fail if no node answers.
- **Tests.** Those two, unchanged. No test forces the repetition. A model testing it saw a dead first node hide the others' timeouts: `TestTopologyQueryReportsATimeoutOfAnyNode`.
