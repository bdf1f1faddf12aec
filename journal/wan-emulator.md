# WAN emulator and silent links

## Problem

Benchmarks and fault tests need 80 to 250 ms between regions and silent cuts, without root and without fault hooks in the
nodes. Nodes must notice a silent link within 2 s and resume within about 1 s of a heal.

## How nodes reach the emulator

| Option | Result |
| --- | --- |
| `tc netem` | Needs root |
| One listener per ordered pair of nodes, with address overrides in `node.toml` | Not built: 210 ports for 15 nodes, and a node added at run time is missing from every other node's file, so its traffic would skip the emulator |
| One HTTP CONNECT proxy per source node | Chosen: one port per node, new nodes need no reconfiguration, and an egress proxy is a legitimate production setting |

Traffic inside a region skips the proxy unless a test cuts links inside a cell, because the extra hop would be charged to
every commit.

## Detecting silence

This is the first design. [node-transport.md](node-transport.md) has the one that replaced it.

`TCP_USER_TIMEOUT` cannot work behind a proxy, whose kernel keeps acknowledging. The receiver instead sends a byte count
every 250 ms while there is traffic, and the sender closes after 1.5 s without one. Idle connections cost nothing.

- A receiver that blocks for backpressure keeps acknowledging. Otherwise overload would close connections and lose frames.
- Only an outbound connection reports a reset. A sender that times out closes its socket, and the receiver would take that
  for a crash and start an election.

The dialer sends frames right behind its hello, which saves a round trip on each redial. A first version of the handshake
test assumed that a rejected dialer counts those frames as dropped; it does not, since they were written.

## Bandwidth

A FIFO queue at the cap would put live traffic behind a bulk connection's whole window (4 MiB is 335 ms at 100 Mbit/s).
Each connection therefore has at most one 32 KiB chunk at the cap, which approximates fair queueing. A real path without
fair queueing can be worse than this.
