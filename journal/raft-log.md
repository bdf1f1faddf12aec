# The Raft log: Pebble or recycled files

**Problem.** Every commit cycle syncs the entries of all of a node's shards. The first plan was to keep them in Pebble, which
the node needs anyway, and to write a log of our own only if a profile asked for it.

**Measurement.** `go run ./experiments/raft-log-in-pebble` appends six entries per cycle and truncates every 128 MiB. CPU is that
of the whole process, background work included. Three alternating runs each, on ext4 on a shared 32-core virtual machine that
other jobs kept busy; the ranges are over the runs.

| Cycle | Log | CPU per cycle | p50 | p99 |
| --- | --- | --- | --- | --- |
| 1.5 KiB | Pebble | 360 to 407 µs | 760 to 816 µs | 1.6 to 5.6 ms |
| 1.5 KiB | Recycled files | 180 to 228 µs | 495 to 622 µs | 1.7 to 3.2 ms |
| 132 KiB | Pebble | 1,767 to 1,857 µs | 1,121 to 1,222 µs | 5.3 to 6.2 ms |
| 132 KiB | Recycled files | 207 to 271 µs | 440 to 587 µs | 1.9 to 3.5 ms |

132 KiB is the mean cycle of `transfer-peak`, about 3,300 transfers. There Pebble would cost 0.47 µs more per transfer and replica,
because it copies each entry into a memtable and usually flushes it to a table before the truncation arrives.

**Choice.** Recycled files. Two reasons besides CPU: the log must tell a torn tail from corruption, and the simulator needs a log
without goroutines.

## Torn tail or corruption

Each batch is synced before the next is written, and starts with a random 8-byte salt that belongs to this use of the file. So
if the salt appears anywhere after an invalid batch, that batch had been synced, and the log is corrupt. The salt also makes
the stale contents of a recycled file harmless. Using the segment number as the marker was considered and dropped: a payload
could contain it, and would make every replica set its disk aside at its next start. Each segment header records the length of
the previous segment, which covers the last batch of older segments.

Damage to the very last batch cannot be told from a torn write. That is an old disk, which the quarantine handles.

## Direct I/O: taken later

A sync of a tiny batch costs about 200 µs of CPU, which matters at low load. Three runs of each variant, on the same busy machine:

| Variant | 1.5 KiB | 132 KiB |
| --- | --- | --- |
| Buffered write and `fdatasync` | 171 to 198 µs | 220 to 236 µs |
| The same, with the file zero-filled in 4 KiB writes | 117 to 171 µs | 281 to 327 µs |
| `O_DIRECT` and `fdatasync` | 117 to 165 µs | 175 to 226 µs |
| `O_DIRECT` and `O_DSYNC` | 137 to 152 µs | 135 to 193 µs |

About a fifth, for aligned buffers, code for one platform and a path that the simulated file system cannot exercise. Fewer
cycles save more, so it was left out at first. [wake-ups.md](wake-ups.md) has why it is used now.
