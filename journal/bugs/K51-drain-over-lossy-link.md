# K51: latency while a backlog drains over a lossy link

**Found by.** A model reading the journal.

**How it showed.** One defect reproduces in the feed's tests: after a heal, a search with a fresh token waited its full 400 ms for a region that was
30 s behind.

**Cause.** A reader stopped waiting only for a region that stood still, not for one that was catching up.

**Fix.** It does not wait for a region that is over 5 s behind its token, and names it as missing at once.

**Tests.** `TestReaderDoesNotWaitForARegionThatIsFarBehind`.

**Still open.** The backlog's window is a constant 512 KiB per channel, so a drain fills a queue in the network, where live frames wait behind it. The expected failure
`TestDrainOverASlowLinkDoesNotDelayRemoteBuys` puts a router of 50 kB/s between two simulated regions: remote buys take 1.7 s instead of 0.2 s. At 50 MB/s they are not delayed.
It stands for a lossy link, since the simulator has no TCP. The remedy, a window that follows the pings' round trip, is a congestion control and was not built.
