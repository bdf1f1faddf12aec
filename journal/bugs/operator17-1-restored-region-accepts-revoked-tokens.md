# operator17-1: a restored region accepts revoked tokens

- **Found by** a tester, a model. Also in c57a456f.
- **How it showed.** A region that was restored and started during a cut accepted a revoked token for the whole cut: 305 and 629 mints. Without a cut, one mint passed just after the start.
- **Cause.** Revocations were only in each node's file and in pings. A new directory had none, and a node served before it had fetched them.
- **Fix.**
  - The authority keeps a copy. `token revoke` adds to it, and every topology command adds the sets of the nodes that answer. Each new directory (restore, replace-node, add-cell, add-region) starts with it.
    Statuses have a digest, so the command fetches each distinct set once: 600 full sets would be about 900 MB. c57a456f's nodes cannot send theirs, so the command names one that counts more than the copy has.
  - A starting node refuses tokens as `unavailable` while its cell's last digest differs from its own, and on an empty disk also until the first ping from its cell.
- **Wrong guess.** That the pings which confirm the time also carry the digest. The time comes with Raft's frames, up to 100 ms earlier.
- **Rejected.** Waiting for another cell: a region must start while it is isolated. Waiting for a ping at every start: that adds up to 100 ms to each restart, and the node's own file has all but the latest.
- **Looked at too.** Token keys and archive settings come from the authority, so a new directory has no retired key. An old copy of a directory can, which `status` reports. A whole restore has a new key. Entry nodes are ordinary nodes.
- **Limit.** A revocation after a directory was written reaches that node by pings, as for a node that is down.
- **Tests.** `TestNewNodesStartWithTheRevocations`, `TestOnlyAnOperatorReadsTheRevocations`.
- **Cost.** One atomic load per cycle and per token check. One status request per topology command if the copy is outdated.
