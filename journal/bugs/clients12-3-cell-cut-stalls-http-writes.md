# clients12-3: during a cut between cells, TypeScript and C# writes stalled and failed on both sides

- **Found by** a tester, a model.
- **How it showed.** 20% to 33% of the connected cells' writes took over 1 s, and 3% to 12% of the isolated cell's failed.
- **Cause.** A refusal for one shard moved the endpoint that all calls share, and each attempt on the wrong side cost 1 s.
- **Fix.** Such a refusal moves only its call. That goes at once to the node that has last served one, or else to another that has responded within 3 s. A token bucket bounds that search, because no node reaches a cell that is down.
  In the script no write failed. Of the connected cells' 900 writes, 0 in TypeScript and 20 in C# took over 1 s; of the isolated cell's 180, 13 and 3.
- **Tests.** "during a cut between cells, only the calls for the other side go to another node", and `OnlyTheCallsForTheOtherSideOfACutGoToAnotherNode`.
- **Cost.** The HTTP clients know no shards, so each call for the other side takes two attempts. While a cell is down, a client probes each endpoint every 3 s, and makes up to 100 further attempts a second.
