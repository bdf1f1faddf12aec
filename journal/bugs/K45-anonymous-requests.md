# K45: requests without a token had no rate limit, and profiles no protection

**Found by.** A model reading the documents.

**How it showed.** One connection could send failing requests without pause. A monitoring port that was opened for Prometheus also served CPU profiles
and traces to that network.

**Cause.** Only the number of anonymous connections was bounded, and `/debug/pprof/` shared the handler of `/metrics`.

**Fix.** After 20 failed authentications, an anonymous connection is not read for a second. One that has carried a valid token is exempt, because it
may be a proxy's. Profiles are served only to loopback clients.

**Cost.** A remote profile needs a tunnel.

**Tests.** `TestFailedAuthenticationsLimitAnAnonymousConnection`, `TestProfilesAreServedOnlyOnLoopback`.

A caller can still reconnect, or put many HTTP/2 requests into one read. Limiting that needs its address, which only the proxy in front of the port
knows. `TestFailedAuthenticationsLimitACallerThatReconnects` is the expected failure.

**Why the node does not limit by address.** Until it has completed the handshake and read a token, a new connection of that caller looks like one of a valid caller behind the same proxy or NAT.
By then the work is done, and the caller needs only one request per connection. These designs were considered, and none was built:

| After many failures from one address | Result |
| --- | --- |
| Delay or refuse its new connections | Anyone can delay every player behind the proxy |
| Keep a closed connection's slot for a second | The same, once the anonymous slots are taken |
| Delay the answer to a failure | The caller need not wait for it, but a client whose token has expired does |
| Stop reading a connection at its first failure | The expected failure would pass, but the caller reconnects after each request, which costs the node more |
