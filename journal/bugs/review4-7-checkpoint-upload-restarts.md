# review4-7: one failed chunk restarted a checkpoint

- **Found by** a tester, a model.
- **How it showed.** With an outage of 3 s in every 12 s, a checkpoint of 21 s never finished, and left over 100 chunks instead of 27.
- **Cause.** The writer returned at the first error, and the next one chose new names.
- **Fix.** It repeats a request for up to 10 minutes. From cluster version 5 it also stores a list of its history chunks every 64 chunks, which a later writer on any node shares.
- **Test.** `TestCheckpointKeepsItsChunksAcrossAnOutageAndARestart`.
- **Cost.** The store's snapshot stays open during the outage. After a restart the live state is uploaded again.
