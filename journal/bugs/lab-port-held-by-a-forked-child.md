# A test's cluster could not lock the ports that it had just released

- **Found by** a model running the command line's tests: `TestRestoreIssuesNoIdentifierTwice` failed once with "address already in use".
- **Cause.** Probably a child of a parallel test: between its fork and its exec it has a copy of the listener that locks a block of ports. Beside two forking goroutines, 676 of 1,874 attempts to lock a released block failed.
- **Fix.** The lab shuts a listener down before it closes it. Then 0 of 1,935 failed. Another test can still take the block in the milliseconds between the release and the start.
- **Cost.** None.
- **Test.** `TestClosedListenerFreesItsPortDespiteACopiedDescriptor`.
