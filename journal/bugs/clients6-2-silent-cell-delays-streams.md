# clients6-2: a silent cell delayed or ended the event streams of all players

**Found by.** A tester, a model.

**How it showed.** Events of a running cell came up to 9 s late, and with cells of five the stream ended.

**Cause.** The clients closed a working connection before they had another, and then waited 3 s at each silent node in turn.

**Fix.** A stream moves only to a node that has served it better in a probe. After a silent node, the Go client asks all others at once and takes the first to answer, and
the HTTP clients skip the endpoints that they know to be silent. See [client-failover.md](../client-failover.md).

**Tests.** Those of clients4-7; `silent_nodes_delay_event_streams.py`, also with `--five`.

**Cost.** Without a stall verdict, a stream leaves an isolated node 1.5 to 5 s later than before.
