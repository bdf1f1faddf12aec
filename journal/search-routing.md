# Searches while a copy of the index is slow or down

**Problem.** On 18 machines, a region's searches had a p99 of 345 to 460 ms with one copy paused and the other slow, and of 1.2 to 3.4 s around a collection on a node that had idle cores.
Starved copies kept their searches while others were fast. The scenarios are in [experiments/search-routing](../experiments/search-routing/README.md).

## Causes and changes

| Cause | Change |
| --- | --- |
| A relayed stage was answered together ([fullscale-1](bugs/fullscale-1-relayed-search-waits-for-another-token.md)) | The peer streams its responses. Searches of the scan class also get a batch of their own |
| Without a healthy copy, the client chose a node that relayed to the same copies | It prefers a slow copy, and then one that relays some searches |
| A node's latency was recorded on the stream that answered, and read from that of derived reads. A lightly loaded client sends its searches with its writes, so it never saw a slow copy | The node has the meter |
| A slow copy keeps at least a sixteenth of its share, which is over 1%, and the meter needs late answers first | Hedges |
| A loading copy got its whole share for a round trip after each suspicion, and after its restart | One probe at a time, until four are answered |
| [A pause throttled the searches of an idle node](bugs/searches-refused-after-a-pause.md) | A grace period, and a recovery to the earlier rate |
| A refused search waited for the retry budget, which the refusals had emptied | It goes to another copy at once |
| A lagging index passed on the refusals of its better peer | It answers itself, and for a second relays only what its tokens require |

The TypeScript and C# clients use one node and leave it when it is impaired or stalled, so only the nodes' changes apply to them.

## Results

A quiet machine, three runs of each in turn: e6c38061, and the same with only these changes (without the last preference of the second row, which came later). 8,000 writes/s and 19,000 reads/s, nodes of two cores, sessions,
no exemptions. Every run was valid and had no violation. The p99 of reads in the worst second of each fault, in ms, as the progress lines show it:

| Fault | One cell, before | After | Two cells, before | After |
| --- | --- | --- | --- | --- |
| One copy stopped for 44 ms of every 50 | 532, 127, 639 | 81, 67, 66 | 82, 72, 81 | 86, 108, 61 |
| Paused for 150 ms | 68, 66, 73 | 51, 53, 64 | 34, 32, 33 | 32, 27, 28 |
| Paused for 1 s | 91, 66, 84 | 45, 38, 46 | 37, 34, 37 | 39, 31, 34 |
| Killed, restarted and loading | 167, 190, 85 | 18, 48, 23 | 38, 26, 26 | 25, 36, 25 |
| One stopped for 50 ms of every 150, and the other paused for 3 s | 213, 1,097, 204 | 167, 98, 180 | 184, 266, 258 | 155, 107, 119 |
| The searches' p99 over the whole run | 99, 311, 80 | 57, 58, 55 | 35, 32, 34 | 32, 42, 35 |
| CPU per write, µs | 142, 126, 116 | 129, 126, 114 | 222, 178, 183 | 202, 204, 193 |

**The last fault still misses 150 ms** in its first second, in half of the runs. Two of the cell's three nodes are then faulty, and its writes take about 250 ms. We did not separate the waits for tokens from the rest.

Gains by themselves, one run each on a busy machine:

| Change | Case | Before | After |
| --- | --- | --- | --- |
| The streamed relay | The script of fullscale-1 | 211 ms | 1 ms |
| The scheduler's grace period and recovery | 21,000 reads/s on the only copy, with pauses of 50 and 150 ms | 41,707 searches failed | None; the worst second had 170 ms |
| Hedges | The first fault; a pause of 1 s | 294; 94 ms | 67; 44 ms |

The other changes were measured only together.

## Overload

With `surge.toml` on the same quiet machine, the nodes answered 30,000 to 71,000 reads in the surge's seconds before, and 36,000 to 75,000 after. The failed searches were 241,000 to 344,000 before, and 187,000 to 300,000 after. The ranges overlap, so we claim no gain; hedges did not make it worse.

**Does a lagging index still sustain an overload by relaying?** Not in one cell: a build with a counter saw 2 relayed searches among over 400,000 in such a surge, probably because the slots leave the feeds their processor. But on 18 machines at three times the load,
half of the search work of europe's whole copies came through relays, mostly from the partitions' nodes. Our reading of the profiles: a few relays make a client suspect a copy for a second, so it suspected all three, and chose other nodes.
Hence the client's last preference. Only a unit test shows it; that run has not been repeated for this entry. The overload there ended within 2 s of its cause.

**What stands in the way.** One healthy copy still gets every search while the others are suspected, whatever its load. A search that waits for its token counts against its pool for up to 100 ms, which delays others only if most of a busy flow's searches wait.

## Options that lost

| Option | Why not |
| --- | --- |
| Only unary relays, grouped by the peer's watermarks | A lagging peer would get a call for each search, the cost that once sustained an overload. It is used only before cluster version 5 |
| Declining the waiting searches of an old node's unary call | On paper: that node would answer them from its own lagging index |
| Letting a hedged peer decline a search | It took the search from the peer that would have answered it completely |
| Hedging only when the node has answered nothing newer | On paper: a host withholds single processors, so some messages are late while others pass |
| Probing a copy after each hedge | On paper: all clients would move all searches at once, and two copies at 70% would take turns at 140% |
| Raising the paced rate of searches by half in each interval of an idle node | Writes waited 29 to 32 ms in a real overload, and `TestOverloadedSearchesArePacedWhileWritesWaitForTheCPU` allows 25 |

**The wrong guess** was that the refusals needed a collection that takes the CPU. A pause of 150 ms was enough, and the node was mostly idle while it refused.
