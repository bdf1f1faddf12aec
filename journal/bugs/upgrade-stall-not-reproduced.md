# Not reproduced: old nodes stalled during an upgrade from 7db0073

**Reported by.** A model testing upgrades, which saw it twice under load and had not ruled out its own proxy.

**Attempt.** Six rolling upgrades from 7db0073 on real processes without a proxy: one to three regions, ordered and shuffled restarts, SIGTERM and SIGKILL,
and 3 or 12 s between nodes. Every node got batches of transfers and purchases over HTTP, 2.6 million successful writes in all.

**Result.** No node that ran 7db0073 went longer than 0.3 s without completing a batch. Finalization and `audit` succeeded each time, and no node logged an error.
Reading the changes to the handshake and to the frames between nodes showed nothing that an old node would refuse. Nothing was changed.

**Not tried.** A proxy, WAN delays, gRPC streams and slow disks. 7db0073 has faults of its own with slow disks (core-4) and with a lost route (storage-1).
