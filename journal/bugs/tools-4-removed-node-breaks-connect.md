# tools-4: a removed node broke `Connect`, and `list_drops` panicked it

**Found by.** A model testing the operator's tools.

**How it showed.** Between `remove-cell` and the stop of its nodes, half of the Go clients failed with `region="" has no nodes`, and `list_drops`
ended a removed node.

**Cause.** The client took its region from the first node that answered. The server used the node's cell, which was nil.

**Fix.** The client waits for a node that is in the world, and names the cause if there is none. `list_drops` is refused as `unavailable`.

**Tests.** `TestConnectPrefersANodeThatIsInTheWorld`; `tools-4.py`.
