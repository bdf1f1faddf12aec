# A test's backend shared one response between calls

**Found by.** A CI run on an overloaded machine.

**How it showed.** The race detector failed `TestUnreadResponsesOfEndedStreamsAreBounded`.

**Cause.** The test's backend gave every call the same message. A unary RPC wrote its consistency token into it while a batch stream was still encoding it.
The engine builds a response for each call, and a unary RPC clones that of a shared read, so a node has no such race.

**Fix.** The backend builds a response for each call. The test's checks are unchanged.

**Cost.** None.
