# K12, tools-6: a control's second execution undid a later one

**Found by** a model reading the docs (K12), and a model testing the operator's tools (`tools-6.py`).

Each region has its own keys, and the latest change of a switch or a pause wins. The command line can execute one command in several regions.

| Bug | Symptom | Fix |
| --- | --- | --- |
| K12 | `switch trading off --key K` was repeated while the region with its record was down. Another region executed it again, and undid a later `switch trading on` | The command first records a derived key in every region that answers. A retry that finds it, and no result, fails while any region is silent |
| tools-6 | The command repeated its action in an unconfirmed region, ignored an unknown outcome and exited 0. A paused leader executed that write after a later command | A repetition has the deadline `not_after`, and the command does not exit before an uncertain one has expired. Before version 3 it fails with that write's error |

A close or cancellation needs neither, because nothing undoes it.

**Rejected.** Giving a repetition the timestamp of the first execution would order it correctly, but a pause's timestamp also measures how long auctions have stopped.
Refusing every `--key` while a region is down would keep an operator from stopping an exploit.

**What remains.** If every region that answers the retry was unreachable for the first attempt, none can tell it from a first use of the key. The deadline has a margin of 2 s for the regions' clocks, by which the latest change is chosen anyway.

**Cost.** One commit before each switch, pause or resumption, which waits at most 2 s, and a record in each region. A new field of `WriteRequest`. A retry during the outage needs a new key.

**Tests.** `TestRetryDoesNotUndoALaterSwitchWhileItsRegionIsDown`, `TestUncertainAttemptOfVersion3IsReportedUntilItExpires`, `TestDelayedSwitchDoesNotExecuteAfterItsDeadline`.
