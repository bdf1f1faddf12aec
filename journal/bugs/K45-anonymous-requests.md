# K45: requests without a token had no rate limit, and profiles no protection

**Found by.** A model reading the documents.

**How it showed.** One connection could send failing requests without pause. A monitoring port that was opened for Prometheus also served CPU profiles
and traces to that network.

**Cause.** Only the number of anonymous connections was bounded, and `/debug/pprof/` shared the handler of `/metrics`.

**Fix.** After 20 failed authentications, an anonymous connection is not read for a second. One that has carried a valid token is exempt, because it
may be a proxy's. Profiles are served only to loopback clients.

A caller could still reconnect. So the node now also counts the failures of each address. Beyond 100, and 20 a second, its connections are not read for a second at their start and after each failure.
An address that has sent a valid token in the last day is exempt.

**Cost.** A remote profile needs a tunnel. The first valid caller behind an address that is being throttled waits a second.

**Tests.** `TestFailedAuthenticationsLimitAnAnonymousConnection`, `TestFailedAuthenticationsLimitACallerThatReconnects`, `TestFailuresDelayNoOtherAddressAndNoneWithAValidToken`, `TestProfilesAreServedOnlyOnLoopback`.

**What is left.** Until it has read a token, the node cannot tell such a caller from a valid one behind the same proxy or NAT, so only the proxy can limit it there.
A caller can also put many HTTP/2 requests into one read, and use up to 2,048 anonymous connections at once.

These designs were considered first, and none was built:

| After many failures from one address | Result |
| --- | --- |
| Delay or refuse its new connections, without an exemption | Anyone can delay every player behind the proxy |
| Keep a closed connection's slot for a second | The same, once the anonymous slots are taken |
| Delay the answer to a failure | The caller need not wait for it, but a client whose token has expired does |
| Stop reading a connection at its first failure | The caller reconnects after each request, which costs the node more |
| Let each valid token pay for some failures, instead of a day's exemption | A caller without a token still delays every player behind the proxy, once its failures outnumber their connections |

So two guarantees conflict for a shared address: that failures are limited across connections, and that one caller delays no other. The node keeps the second.

`TestFailuresAreLimitedForAnAddressThatHasSentAValidToken` is the expected failure: after one valid token, none of 2,000 failing connections is delayed.
