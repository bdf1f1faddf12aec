# K50: slow-node detection on real machines

**Found by.** A model reading the journal.

**How it showed.** Two defects reproduce in the detector's tests. A node whose stalls held back all frames of a window was not classified as
`stalling`. A path that missed one window, or was new, made `status` say that a node hears nothing from another.

**Cause.** A window without frames counted as a healthy one, and as silence.

**Fix.** Such a window changes no count, and a path is silent after four.

**Tests.** `TestWindowsWithoutFramesDoNotHideStalls`, `TestPathIsReportedSilentOnlyAfterASecond`.

The p99 of 5.1 s and the flag of a loaded healthy node were seen on separate machines, and were not measured again. Thresholds that follow the load
are tuning, and were not changed. A wrong flag costs only time.
