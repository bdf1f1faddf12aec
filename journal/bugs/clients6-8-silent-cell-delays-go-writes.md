# clients6-8: writes for a silent cell delayed a Go client's writes for a running one

- **Found by** a tester, a model.
- **How it showed.** Their p99 rose from 30 ms to between 0.7 and 9 s.
- **Cause.** A node held each write for the silent cell for 4 s, until they filled the stream's limit of outstanding calls.
- **Fix.** A node whose route is lost and whose probes have failed for 1.5 s refuses at once, with a retry delay of 1 s. The script's p99 is now 28 to 86 ms. See [the design](../route-discovery.md).
- **Tests.** `TestWriteForALongSilentCellIsRefusedAtOnce` failed without the fix.
- **Cost.** After a heal, a refused call waits up to 1.25 s for its retry.
