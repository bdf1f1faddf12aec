# large-reads-1: in the HTTP clients, a burst of large reads outlasted the default timeout

**Found by.** A model that tested the clients' interfaces.

**How it showed.** Reads whose responses took over 10 s to receive and parse ended as `unknown`.

**Cause.** Their attempts had fixed deadlines.

**Fix.** As in Go, the default timeout of an unanswered read counts from the last result of a read that has taken 2 s. In TypeScript, an attempt outside a batch is sent
again instead of being extended.

**Tests.** "the default timeout lasts while a burst of reads gets responses", which was expected to fail, and `DefaultTimeoutLastsWhileReadsGetSlowResponses`. The burst
of 8,000 pages was not repeated.

**Cost.** None.
