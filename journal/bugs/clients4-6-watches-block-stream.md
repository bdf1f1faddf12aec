# clients4-6: waiting watches blocked a Go client's searches

**Found by.** A tester, a model.

**How it showed.** After 150,000 watches, five searches ended `unknown`.

**Cause.** A node stopped reading a batch stream at 65,536 outstanding calls, waiting watches included.

**Fix.** Up to 262,144 waiting watches do not count, which is more than a node holds. A fourth connection for watches was rejected: it costs every client a connection per
node, and watches would still block each other. The HTTP clients send at most 256 calls per request.

**Tests.** `TestWaitingWatchesDoNotBlockTheirStream`; `go_watches_block_searches.py`.

**Cost.** Two type checks per request, twice.
