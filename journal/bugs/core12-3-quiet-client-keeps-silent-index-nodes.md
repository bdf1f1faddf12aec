# core12-3: a quiet Go client kept three silent index nodes

- **Found by** a tester, a model.
- **How it showed.** With two of five failure domains paused in a region of 30 nodes, the slowest search of 36 clients took 10 s, and one ended `unknown`.
- **Cause.** A quiet client connects to three index nodes, and added another only once a connection attempt had failed, which takes about 8 s for a paused node.
- **Fix.** Each retry after a failure connects to up to three random index nodes. In the same two rounds the slowest call took 1.9 and 1.1 s, and none failed.
- **Test.** `TestFailedSearchConnectsToFurtherIndexNodes`.
- **Cost.** Those connections last for a minute.
