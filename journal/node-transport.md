# Connections between nodes

## One connection per direction, or one per pair

**Problem.** The first transport had a connection for each direction and class. Frames flowed one way, and every 250 ms of traffic drew an
acknowledgement frame, to detect a silent path. In a large world a frame is alone on its connection, so it cost four packets: itself, that
acknowledgement, and a TCP acknowledgement for each. Go's default TCP keepalive added more on each of 1,200 idle connections.

Now the two nodes share a connection, so an answer carries TCP's acknowledgement, and any received byte shows that the path works. A node
owes a keepalive only after four frames without a write of its own, or while its handler blocks. One monitor goroutine checks all links four times a
second. A pair of nodes has one goroutine at each end instead of three, and the write buffers are pooled. The packets saved were not counted apart
from the changes in [large-worlds.md](large-worlds.md). On loopback a round trip takes about as long as before: 95 to 101 µs against 90 to 98.

- **Both nodes may dial at once.** Closing one of the two connections can lose frames that are already on it. Both stay open instead; the one
  that the lower ID dialed is written, and the other is idle.
- **A close no longer means a crash,** since a running peer also closes a connection that it finds silent. The node redials at once and
  reports a reset only if that is refused, which adds a round trip inside the cell to a failover.
- `TCP_USER_TIMEOUT` would need no frames at all, but it cannot see past a proxy ([wan-emulator.md](wan-emulator.md)).

An idle world of 15 nodes made 381 `write` calls per node and second before, and 266 after this change, the single kind of ping
([relay.md](relay.md)) and a smaller change to Raft's acknowledgements. Its nodes used 2.16 and 1.59 cores, side by side on a busy machine. What remained
was mostly thread wake-ups: 1,570 context switches a second in each node. With the later changes to the feeds and to
the nodes' thread count, three such runs gave 1.06 to 1.14 cores against 1.95 to 2.17, and about 0.45 more for the emulator.

## Framed TLS, gRPC streams, or writes on the event loop

Both alternatives are patches in [`experiments/node-transport`](../experiments/node-transport/README.md). The gRPC one changes only the framing, with
fixed 16 MiB windows and a codec that does not copy, which is gRPC's best case. The three builds ran in turn, three times, on a 32-vCPU
machine that other jobs were using (load average 17 to 63). Each cell is the median, and then the range.

| `BenchmarkRoundTrip`, with `-cpu 2` | Framed TLS | gRPC stream | Framed, written by the sender |
| --- | --- | --- | --- |
| 100 bytes: time, µs | 91 (62 to 95) | 152 (135 to 182) | 85 (71 to 88) |
| 100 bytes: CPU for both frames, µs | 114 (64 to 136) | 207 (170 to 269) | 122 (93 to 127) |
| 4 KiB: CPU, µs | 188 (100 to 204) | 224 (216 to 237) | 162 (109 to 172) |
| 256 KiB: CPU, µs | 1,197 (1,139 to 1,202) | 1,504 (1,243 to 1,568) | 1,005 (999 to 1,264) |
| Allocations at 100 bytes | 8 | 32 | 8 |

| `transfer-peak`, 8 s | Framed TLS | gRPC stream | Framed, written by the sender |
| --- | --- | --- | --- |
| Thousand transfers/s | 955 (678 to 955) | 848 (711 to 969) | 783 (758 to 830) |
| Thousand per CPU-second | 75.7 (74.9 to 82.7) | 74.2 (73.9 to 74.7) | 76.7 (70.5 to 82.5) |
| p99, ms | 47 (39 to 61) | 49 (42 to 61) | 54 (53 to 58) |

gRPC hands each message between two more goroutines, so a small frame costs about 1.8 times the CPU and 1.7 times the latency. At the peak a
frame carries thousands of transfers, and the difference is 2% of the CPU; the throughputs cannot be told apart. Small frames are what a large or idle
world sends, so framed TLS stays.

Writing small frames on the event loop was expected to save a wake-up per frame. It saved 4% of an idle world's CPU in one run and nothing beyond the
noise above, and it puts system calls on the one goroutine that everything waits for. It stays a patch.
