# K50: slow-node detection on real machines

**Found by.** A model reading the journal.

**How it showed.** Two defects reproduce in the detector's tests. A node whose stalls held back all frames of a window was not classified as
`stalling`. A path that missed one window, or was new, made `status` say that a node hears nothing from another.

**Cause.** A window without frames counted as a healthy one, and as silence.

**Fix.** Such a window changes no count, and a path is silent after four.

**Tests.** `TestWindowsWithoutFramesDoNotHideStalls`, `TestPathIsReportedSilentOnlyAfterASecond`.

**A third defect.** A healthy node was flagged while it sent a snapshot to a resumed peer, if that filled its link: its other frames waited in the same queue.
Its successor would have started the snapshot again. A smaller window does not help, because one chunk takes 640 ms at the 100 kB/s of the test. So the counts of slow
windows and recent stalls now do not rise while a node has chunks in flight, and for a second afterwards. The cost is that a fault that begins during a transfer is found
only by verdicts until the transfer ends. `TestCatchUpOfAPausedNodeLeavesItsPeersHealthy` was the expected failure.

That this caused the flag on real machines is not shown. The p99 of 5.1 s in `slow-node` there was not measured again; the suspect is a saturated generator machine.
