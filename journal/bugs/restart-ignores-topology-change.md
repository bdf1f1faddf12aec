# `sunreach restart` waited indefinitely after the replacement that it advised

- **Found by** a model testing the operator's tools. It replaced a node that was lost during a rolling restart. The world was healthy, but the command still waited for that node. Promises OP-5 and OP-7. 7db0073 has it too.
- **Cause.** The command kept the topology from its start.
- **Fix.** While it waits, it reads the topology again from the region's and the profile's nodes. Models testing the fix defeated each of those sets alone. It skips removed nodes, and restarts added ones, which may have the earlier binary.
- **Cost.** One more request to each of those nodes in each poll.
- **Test.** `TestRollingRestartFollowsAReplacement`.
