# clients-1: streams, and the TypeScript client, stayed on an isolated node

**Found by.** A model testing the clients.

**How it showed.** After one node lost its links to the others, its event streams and exports delivered nothing for as long as that lasted.

**Cause.** Both clients counted a heartbeat as service. An isolated node did not call itself impaired, and HTTP had no such signal, so searches and
watches stayed there too.

**Fix.** A stream whose batches have had missing regions for 2 s resumes on another node; the wait doubles up to 16 s while all nodes miss regions.
Ending the stream on the node was rejected: when a whole cell is down, every node would do so, and the stream would fail instead of waiting. An
isolated node reports itself as impaired, also in the header `Sunreach-Impaired`, which the TypeScript client follows. The Go client draws the next
node, so that one does not get all streams.

**Cost.** During a cut between regions, an affected stream reconnects every 16 s.

**Tests.** `TestStreamLeavesANodeThatMissesRegions`, `TestHTTPResponseSaysWhetherTheNodeIsImpaired`, and in TypeScript "a stream leaves a node whose
batches keep missing a region" and "clients spread over the peers of an impaired node"; `stream_on_isolated_node.mjs`.
