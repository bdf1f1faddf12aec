# Scheduling the reads that services make for a caller

## Problem

The scheduler saw a request, but not the reads that a service made for it. Watches and shared reads were exempt although different IDs share nothing
([clients12-2](bugs/clients12-2-unshared-reads-bypass-the-scheduler.md)), and a stream read its players' ledgers by itself ([clients12-1](bugs/clients12-1-backfills-delay-writes.md)).

## Design

A service gets a `scheduler.Admitter` for its caller's flow, and asks it before each read. A `scheduler.SharedRead` asks the flows of all its waiters, and the first admission starts it.
With 64 waiters it asks nobody, so a drop's viewers cost what they did.

| Read of a shard in `internal/service` | Scheduled as |
| --- | --- |
| A backfill, and the search for a cursor's start time | `ClassBackfill`, bulk work in the pool of scans |
| The ends of the ledgers when a stream opens; the status query of an invalid write | `ClassRead` |
| A refresh of `get_drop`, a hot listing or a hot order book; a watch's first read of the owner | `ClassRefresh` |
| A watch's periodic read of the owner | `ClassPoll` |
| A watch's reads of another region's listing | `ClassRemoteRefresh` and `ClassRemotePoll` |
| Exports, item histories, pages of drops, switches, erasure lookups | As before, by their messages or their requests |
| Polls of new entries, catch-ups from a cursor, checks of the catalog's freshness | Shared by the node, at a bounded rate |

## Options

All numbers are the bystander's write p99 in `costly_caller_survey.py`, one run each, with two processors per node and a load average of 100 to 120.

| Option | Result |
| --- | --- |
| Charge a request unless its object has a topic | Rejected on paper: a closed loop keeps every topic alive, and a watch reads again every 200 ms without a request |
| Charge only the first waiter | Rejected on paper: a heavy caller that names an object first delays all its viewers |
| Refreshes in the live pool, with late ones as bulk work | 129 ms (`get_drop`) and 146 ms (watches). The live pool grows with what it serves, and the heavy caller's slowest read took 17 s |
| **Refreshes in a fixed pool, first in, first out** | 31 and 33 ms, which equals 20,000 `get_player` in flight (31 ms). Its slowest read took 2.4 s |
| Backfills as bulk work, and nothing else | 642 ms. A quarter of the CPU time sorted cursors, for 80 heartbeats at the same instant |
| **Also cached sorted starts, and large openings on a quarter of the processors** | 103 ms |

A backfill is refused after 500 ms and asks again, so the reads of closed streams leave the queue.

## Periodic and remote reads

At first all shared reads had one queue, which idle watches filled ([fixes14a-2](bugs/fixes14a-2-idle-watches-delay-shared-reads.md)).
The table has the median and p99 in ms beside 10,000 watches of remote listings, one run each at a load average of 130. A change is timed from the start of its write to its watch's answer.

| Version | Hot listing | `get_drop` | A change |
| --- | --- | --- | --- |
| c57a456f, unscheduled | 14, 226 | 339, 600 | 487, 757 |
| One queue, fixed pool | 311, 3,361 | 2,169, 3,926 | 1,850, 4,013 |
| **Queues for periodic reads, and a growing pool for remote ones** | 17, 138 | 314, 622 | 547, 842 |

The first attempt did not ask where an object is. It let a pool grow while most of its reads outlasted their epoch although the queue delay was low.
That fixed the bug, but local reads also become slow before the queue delay rises: beside 20,000 `get_drop`, the bystander's write p99 went from 48 ms to 130 and 136 ms. With the explicit classes it is 45 ms.
Releasing a remote read's charge after a few milliseconds was rejected on paper, because it would not slow down on a busy node.

## Cost

While a node is busy, all its backfills together get as little as 6,000 units a second. By arithmetic that is 3,000 players who are current, or 750 who lack a few entries.
One flow has about 270 shared reads of a class running, which across the WAN is 2,700 to 5,400 a second.
For watches of remote listings it has up to twelve times that while its node has spare CPU time, whatever the load of their owners. More than about 12,000 such watches of one flow are read less often than on c57a456f.
