# Finding damage before it is needed

**Problem.** A 30-minute `chaos` run (seed 71) stopped after 1,415 s with a shard that never recovered. A bit had been flipped in
one of a node's tables, in a block that nothing read, and the node had reported itself ready. Later a second node of the cell was
wiped. The snapshot for it read the block, the first node set its own data aside, and the cell was left with one good disk of three.
It blocked, as it must, but the fault model had promised that a cell tolerates the next bad disk once the last node is ready. Runs of 70 s
had never shown this, and neither can the simulator, whose store is not Pebble.

| Option | Verdict |
| --- | --- |
| Make the test wait longer after a flip | No wait is long enough, and real disks have the same problem |
| Verify the whole store before opening it | Adds the store's read time to every restart, hours for a large ledger |
| Repair only the damaged range from a peer | Better in the long run, but needs range snapshots; not built |
| Verify in the background, and withhold readiness until then | Chosen |

A scan alone is not enough: it reads no Bloom filter, and skips blocks under a range deletion. So the scrub validates every block of
every table, and scans for the values in blob files. At first it scanned the whole store, so a start read the players three times. Now it
scans only the key ranges of tables that refer to blob files, two tasks at a time. The second read stays, because loading skips the filters too.

With the scrub, the same seed ran its 30 minutes and 895 faults with every cell recovering, and so did seed 72.
