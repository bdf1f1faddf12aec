# Ordering topology changes

## Problem

Nodes keep the highest topology version that they hear of. Two different topologies with one version would never converge,
and a shard's leader would move it towards whichever one it held.

## Options

| Option | Result |
| --- | --- |
| Store the topology in a Raft group | Not built: that group's region becomes a dependency of every other region's repairs, and the topology is needed to find the group |
| Read the highest version from the nodes, add one, publish | Not built: if the only node that accepted version N is down when the command is repeated, a second version N is created |
| The world directory is the single writer | Chosen. It is locked, each version is recorded there before it is published, and a command first publishes what an interrupted one recorded. New nodes need that directory's authority key anyway |

The remaining hazard is two copies of the world directory used at the same time. The manual says to keep one.

Shards move one per version, and the next move waits until the region has no problem. That bounds snapshot traffic, and a
repeated command simply plans again from the current placement.
