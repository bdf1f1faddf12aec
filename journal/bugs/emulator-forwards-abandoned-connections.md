# The WAN emulator ran out of file descriptors when it was short of CPU

- **Found by** the tests of `internal/lab/procedures`, at a load average of about 200 on 32 cores: most failed with "too many open files". It repeated with 32 parallel tests on 4 cores.
- **Cause.** A node repeats a connection attempt to another region ten times a second, and abandons each after 1.5 s. Once the emulator was that far behind, it still forwarded every attempt, so it never caught up. It held 17,000 sockets whose peers had closed.
- **Fix.** It discards an attempt whose peer has closed, and accepts at most 32 connections per proxy before it has read their requests. Discarding alone only slowed the growth.
  The same run then had at most 2,186 descriptors. Eight tests under load still failed in it, and it reached its timeout of 6 minutes; those failures were not examined.
- **Cost.** One system call per emulated connection. Nodes are unchanged.
- **Test.** `TestProxyDoesNotForwardAnAbandonedAttempt`.
