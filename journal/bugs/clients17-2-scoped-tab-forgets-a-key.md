# clients17-2: a console tab whose token cannot write forgot an undecided write's key

- **Found by** a tester, a model, with the token of `token issue operator NAME --read-only`.
- **Cause.** The page checked the token's role, but not its scope.
- **Fix.** A tab retries or forgets only a write whose operation is in its token's scope.
- **Test.** "a submission that gets no key, or has a read-only token, does not abort a running switch" in `open_writes.test.js`.
