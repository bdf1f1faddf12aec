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
