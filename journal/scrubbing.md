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
every table and blob file, two files at a time. A start therefore reads the players twice, because loading skips the filters too.

With the scrub, the same seed ran its 30 minutes and 895 faults with every cell recovering, and so did seed 72.

## Damage that Pebble does not report

`flip-bit` chose only logs and tables, so nothing had damaged a blob file's footer. Pebble 2.1.7 passes no file to its own corruption report
in two places, and panics there: when it opens a blob file that is missing, short or has a bad footer, and when a blob rewrite reads a bad block.
The scrub reached the first at every start. The second was found by reading Pebble's source, and then reproduced. `EIO` was only logged.

| Option | Verdict |
| --- | --- |
| A newer Pebble | There is none in version 2 |
| `recover` around reads | Compactions and rewrites run on Pebble's own goroutines |
| A marker that counts crashes | Crashes once, and would discard data after any unrelated panic |
| Turn rewrites off | Gives up reclaiming space to avoid one of the two panics |
| `blob.FileReader.Layout` to verify a file | Formats every block as text |
| A file system wrapper that checks first | Chosen |

The wrapper verifies the footer at each open and classifies read errors. Pebble finds a missing blob file in its own directory listing, without
opening it, so a read-only open first compares the files with the manifest; that reads the manifest twice per start. Before a rewrite, its input's blocks are
verified. Neither cost has been measured on a large store.

`EACCES`, `EMFILE` and `ENOSPC` are not corruption: they tend to affect all nodes of a cell at once, and a rebuild would then discard every replica.

## Wrong assumptions about Pebble and the kernel

Each was checked against Pebble 2.1.7's source. All tests but the last failed before their fix; that one checks the mechanism, because a duration would depend on the machine.

| Assumption | Fact | Fix | Test |
| --- | --- | --- | --- |
| A scan reads the blob files | It is served from Pebble's block cache | The scrub verifies each blob file's blocks itself | `TestScrubFindsDamageUnderCachedValues` |
| A read reaches the device | The page cache hides damage until its eviction | `POSIX_FADV_DONTNEED` before each file. Direct reads would need aligned buffers under Pebble's readers | `TestScrubReadsTheDeviceAndNotThePageCache` |
| A missing file was compacted away | Pebble keeps reading a deleted file through its open descriptor | The scrub checks whether the manifest still has it | `TestScrubFindsMissingFileThatIsStillOpen` |
| `BlobFileRewriteBegin` may block | Pebble holds `DB.mu` there, so snapshots and flushes waited: 2.7 s for 8 MB at 1 ms a read | The verification runs when the rewrite creates its output. In `ReadAt`, other readers of that file would have waited | `TestStoreWorksWhileABlobFileIsVerifiedForItsRewrite` |
| `BackgroundError` is fatal | It also reports a failed `statfs` and failed table statistics | Only corruption and the errors of flushes, compactions and rewrites stop the node | `TestStoreWorksWithoutStatistics` |
| `BackgroundError` has every failed job | A failed rewrite returns nil, and is repeated at once | `BlobFileRewriteEnd` reports it | `TestFailedBlobRewriteStopsTheNode` |
| `Close` stops pacing deletions, as its comment says | It drains them at 16 MiB/s, which delayed SIGTERM | While closing, the store reports a full disk, at which the pacer allows 1 GiB/s. With 80 MB obsolete, `Close` took 0.13 s instead of 3.4 s (one run each) | `TestDeletionsAreNotPacedDuringClose` |

## Stopping within 2 s

With deletions unpaced, three waits remained: 5 s for leaderships, 10 s for a client that keeps its stream open, and any load of a large state or write to a stalled disk.
The first two now end 1 s and 1.5 s after the signal. The process exits at 1.8 s whatever still runs, which is a crash as far as the disk is concerned.
Under `one-cell` and `transfer-peak`, four nodes exited 58 to 195 ms after SIGTERM, without reaching any of these limits.
