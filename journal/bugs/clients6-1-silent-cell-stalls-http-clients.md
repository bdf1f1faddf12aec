# clients6-1: one silent cell stalled the other cells' players in the HTTP clients

**Found by.** A tester, a model.

**How it showed.** With one of two cells paused, a quarter to two thirds of the other cell's writes took over 1 s.

**Cause.** Each `unknown`, which a running node also gives for the silent cell's players, moved all calls to the next endpoint, and nothing recorded which were silent.

**Fix.** If a new endpoint does not respond within 200 ms, the client probes all, skips the silent ones, and releases the calls that wait for them; see
[client-failover.md](../client-failover.md).

**Tests.** "calls that a running node cannot answer do not send the client to silent nodes again", and its C# equivalent; `silent_cell_stalls_http_clients.py`.

**Cost.** While calls fail, up to one probe a second to each endpoint.
