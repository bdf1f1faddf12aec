# K69: what the simulator does not cover

**Found by** a model reading the journal. Closed without a change: no check in it was loosened to hide a defect of the current version.

- Pebble, TCP, gRPC, the clients and the index are not deterministic. The `chaos` scenario and `experiments/promise-check` run them on real processes.
- Its operator overrides and republishes as the manual tells a person to. The need for an override is [K27](K27-restart-waits-for-absent-node.md), which has its own expected failure.
- Worlds of version 1 have at most four regions because the released version 1 misreads the ID of a fifth region's auction, and its behavior cannot change. Later versions run with five.
- A draw that ignores an unreachable region passed 100 random seeds. `TestDrawWaitsForACutRegionAcrossAFailover` scripts that case in the simulator, catches it, and runs in CI.
