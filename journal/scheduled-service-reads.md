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
| A refresh of `get_drop`, a hot listing or a hot order book; a watch's read of the owner | `ClassRefresh` |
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

## Cost

While a node is busy, all its backfills together get as little as 6,000 units a second. By arithmetic that is 3,000 players who are current, or 750 who lack a few entries.
One flow has about 270 reads for watches running, which across the WAN is 2,700 to 5,400 a second.
