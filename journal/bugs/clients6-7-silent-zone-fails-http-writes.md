# clients6-7: writes of the HTTP clients failed while one zone was silent

**Found by.** A tester, a model.

**How it showed.** 10 or 11 of 72 writes ended `UNKNOWN` after 10 s, although every shard served.

**Cause.** The attempt after a stall verdict had a timeout of 12 s, and could go to another silent node, which got no verdict because its ID was unknown.

**Fix.** Only a timeout lengthens the next attempt, and the probes of clients6-1 release a call from a silent node whatever its ID.

**Tests.** Those of clients6-1; `silent_zone_fails_http_writes.py`.

**Cost.** That of clients6-1.
