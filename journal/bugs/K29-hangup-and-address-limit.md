# K29: SIGHUP ended a node, and a limit on the address space kept it from starting

- **Found by** a model testing operations, and reproduced by the tests below.
- **Cause.** Go's default for SIGHUP is to exit, which systemd takes for a clean end. The heap's reservation of 16 GiB of addresses is fatal under `ulimit -v`.
- **Fix.** A node ignores SIGHUP, and reserves nothing if its address space has a limit.
- **Cost.** Under such a limit the heap has no huge pages.
- **Tests.** `TestNodeIgnoresHangupSignal`, `TestNothingIsReservedUnderAnAddressSpaceLimit`.
