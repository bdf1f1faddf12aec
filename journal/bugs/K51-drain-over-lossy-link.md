# K51: latency while a backlog drains over a lossy link

**Found by.** A model reading the journal.

**How it showed.** One defect reproduces in the feed's tests: after a heal, a search with a fresh token waited its full 400 ms for a region that was
30 s behind.

**Cause.** A reader stopped waiting only for a region that stood still, not for one that was catching up.

**Fix.** It does not wait for a region that is over 5 s behind its token, and names it as missing at once.

**Tests.** `TestReaderDoesNotWaitForARegionThatIsFarBehind`.

**Remote buys.** The backlog's window was a constant 512 KiB per channel, so a drain filled a queue in the network, where live frames waited behind it. It now
[follows the pings' round trip](../lossy-links.md#the-backlogs-window). `TestDrainOverASlowLinkDoesNotDelayRemoteBuys` puts a router of 50 kB/s between two simulated regions, where remote buys took 1.7 s instead of 0.2 s.
It stands for a lossy link, since the simulator has no TCP.
