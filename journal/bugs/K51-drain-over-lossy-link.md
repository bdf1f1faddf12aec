# K51: latency while a backlog drains over a lossy link

**Found by.** A model reading the journal.

**How it showed.** One defect reproduces in the feed's tests: after a heal, a search with a fresh token waited its full 400 ms for a region that was
30 s behind.

**Cause.** A reader stopped waiting only for a region that stood still, not for one that was catching up.

**Fix.** It does not wait for a region that is over 5 s behind its token, and names it as missing at once.

**Tests.** `TestReaderDoesNotWaitForARegionThatIsFarBehind`.

The 1 to 3 s more for remote buys were not reproduced or changed. They need packet loss below TCP between machines, which neither the simulator nor
the WAN emulator has.
