# storage-1: one lost route between two nodes failed remote requests while `status` was ok

**Found by.** A model testing replication and storage.

**How it showed.** With one of nine routes between two regions cut, 11% to 22% of one node's remote reads ended `unavailable` for as long as the cut
lasted.

**Cause.** Only cell peers and whole regions had a failure detector. A timeout moved the leader hint, and the next answer moved it back.

**Fix.** A node pings a peer outside its cell while that owes it a result or an acknowledgement, or has missed two keepalives. After 1.8 s without an
echo, while the region answers, calls and messages go through another node of that cell, or of the own cell. Pings on the urgent connection keep a
backlog from looking like that. `status` names both nodes after 5 s.

**Cost.** Two or three pings a second to a peer with slow outstanding calls. No format changes.

**Tests.** `TestLostRouteBetweenTwoNodesIsBypassedAndReported`, `TestLostRouteWithoutTrafficIsReported`, `TestStatusNamesTheNodeOrLinkAtFault`;
`node_pair_cut.py`.
