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

## Which nodes may be removed

`replace-node` counted ready replicas of the shards that the topology places on the node's cell. During a move the topology names the
destination while the source still votes. So with a dead destination node, two source nodes could be replaced in turn, and the shard lost its
majority for good. The dead node itself could not be replaced, because learners are never ready.

| Option | Result |
| --- | --- |
| Refuse while any shard is moving | Not built: replacing the dead destination is the only way to finish that move |
| Report both halves of a joint configuration | Not built: nodes of the first release report only their union |
| Judge by the leader's voters, and tolerate one missing voter unless they equal the placement | Chosen. It is exact for a cell of three and for a placed shard, and otherwise stricter than needed |

A snapshot of the voters is not enough, since the leader may have proposed a change, or act on an older topology. The check refuses in both cases.
A leader of the first release does not report a proposed change.

## A removed node stayed a voter

`replace-node` printed "removed" once the topology lacked the node, but each shard kept that voter until its successor had caught up. A restarted replica awaits every
voter, so one restart stopped the cell for as long as it took to obtain a machine.

| Option | Result |
| --- | --- |
| A restarted replica skips the nodes that its topology has removed | Not built: that is the rule `one-report-of-two`, which loses an entry. The removed node may have committed it with the old disk |
| Demote any voter that has been silent for long | Not built then, for fear that a timeout would lower the number of copies. [One demotion does not](demotion.md) |
| The leader demotes and removes the voters of removed nodes at once | Chosen. It uses the existing steps, so the released binaries follow it, and promote the successor |

A cell of three is left with two voters. Each write is then on both disks, as it was with the dead voter. The model checks each pair of steps with an old disk
(`TestProductRuleIsSafeWithoutARemovedNodesSuccessor`). The command reports the removal once every leader has settled such a membership.

A departing voter that died stayed one in the same way. `status` omitted every silent departing node, and a repeated command assumed that it still ran. Both now ask: the report is omitted only
once no shard has the node as a voter, and the command removes a node that is silent. Fewer voters also changed [whose clocks count](clocks.md#time-as-an-interval).
