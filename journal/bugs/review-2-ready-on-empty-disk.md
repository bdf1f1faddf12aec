# review-2: `/readyz` answered 200 on an empty disk

**Found by.** A model reviewing leads.

**How it showed.** A node restarted on the directory that `add-cell` wrote, without a reachable peer, and was ready (`readyz_on_empty_disk.py`).

**Cause.** Its outdated topology placed no shard on it, and all of no replicas were ready.

**Fix.** A node without replicas is ready only once a peer has reported no later topology.

**Cost.** Such a node is ready one ping later.

**Tests.** `TestHealthAndReadiness`, `TestRestartedNodeConfirmsItsTopologyWithAPeer`.
