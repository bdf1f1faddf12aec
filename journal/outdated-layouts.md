# A node whose layout is outdated

## The problem

A node that is paused or cut off during `add-region` has a shorter layout than the shards that answer it. Testers showed seven results: two kinds of panic, reads that omitted the region unmarked,
responses that dropped it, and final errors for valid requests. The only guard confirmed the layout after a *failed validation*. Everything else trusted the node's copy.

## Options

| Option | Result |
| --- | --- |
| Confirm the layout by a read of one shard before every read of all regions, check each result for unknown regions, and compare each chunk's `region_count` | Not built. It is three mechanisms, each new response needs its own check, and the confirming shard becomes a dependency of reads that survive its loss today |
| Send the topology before any other frame after adopting it | Not built. Frames use several connections, and a reconnection loses the order |
| A ping with the topology's rank in every frame | Not built. It needs no new format, but every topology change would then delay calls, and pings also drive link health |
| Each frame ends with the sender's region count | Chosen |

## The design

A leader's node has every region that its shard has logged, because no sequencer starts otherwise. So the count of the node that sends a result bounds what that result can name.

- A **result** from a node with more regions is treated as lost. The receiver asks for the topology and repeats the call, which its key makes safe. Each hop does the same.
- A **call** from such a node is refused, since the shard would take its regions for invalid ones.
- The server builds a response with the layout of that moment, and runs a read handler again if the layout grew while it ran. Any handler that asks one shard is so correct without knowing of this.
- An export of all regions ends with `unavailable` if the layout has grown by its first answer.

The count is a suffix of the frame, because a node that has missed its sender's addition reads only a frame's first record. A world without an added region sends none.

## Cost

One byte per frame in a world with an added region, and a second round trip for the calls that overlap a node's catching up. Version 4's binary cannot read the suffix, so `add-region` now needs version 5.

## A wrong guess

The first test published the region as a remote read started, and passed without the fix: the outdated node's own pings fetch the topology ahead of most results. The window is a commit's duration, or a pause.
The test now publishes between a write's arrival and its commit.
