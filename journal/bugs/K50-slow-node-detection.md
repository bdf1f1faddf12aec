# K50: slow-node detection on real machines

**Found by.** A model reading the journal.

**How it showed.** Two defects reproduce in the detector's tests. A node whose stalls held back all frames of a window was not classified as
`stalling`. A path that missed one window, or was new, made `status` say that a node hears nothing from another.

**Cause.** A window without frames counted as a healthy one, and as silence.

**Fix.** Such a window changes no count, and a path is silent after four.

**Tests.** `TestWindowsWithoutFramesDoNotHideStalls`, `TestPathIsReportedSilentOnlyAfterASecond`.

**Still open.** A healthy node is flagged while it sends a snapshot to a resumed peer, if that fills its link: its other frames wait in the same queue. The
expected failure `TestCatchUpOfAPausedNodeLeavesItsPeersHealthy` shows it in the simulator at 100 kB/s, and does not at 100 MB/s. That this caused the flag on real machines is
not shown. Thresholds that follow the load are tuning, and were not changed. A wrong flag costs only time.

The p99 of 5.1 s was not measured again. It has no deterministic test, because the suspect is a saturated generator machine; the scenario that failed is `slow-node`.
