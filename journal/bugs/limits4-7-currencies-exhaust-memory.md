# limits4-7: each currency cost 64 KiB on every replica

- **Found by** a tester, a model.
- **Symptom.** 5,000 currencies with one holder on each shard took all nodes past 2 GiB, also at each start.
- **Cause.** Every leaderboard of every shard had a cache of 4,096 slots. Each change searched the boards linearly, and each summary visited all slots and allocated for 400 entries per board.
- **Fix.** Only a shard's first 16 boards that reach 100 candidates have the cache. Boards after the eighth are found in a map, and an unchanged board keeps its sorted top entries. The same case now peaks at 170 MiB.
- **Test.** `TestMemoryOfManyBoardsFollowsTheirCandidates`.
- **Cost.** A change of a top player on a further board writes to a map. Each summary still lists every board, once a second.
