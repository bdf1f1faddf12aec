# K34: an old binary kept its connections through a finalization

**Found by.** A model reading the journal.

**How it showed.** A connection that opened between the two phases stayed open, so an old binary on an empty directory was sent what it cannot read.

**Cause.** The version was compared only in the handshake.

**Fix.** A node closes the connections that opened after its promise when the version rises. Closing all would interrupt every finalization; earlier ones
belong to the processes that the first phase has checked.

**Cost.** Those connections are dialed again.

**Tests.** `TestFinalizationClosesConnectionsThatOpenedAfterThePromise`.
