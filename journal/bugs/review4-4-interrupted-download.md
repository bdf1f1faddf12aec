# review4-4: one interrupted download ended a restore

- **Found by** a tester, a model.
- **How it showed.** With every twentieth download closed halfway, 3 of 3 restores failed.
- **Cause.** The library repeats a request only until the response's headers.
- **Fix.** The commands and the repair repeat a request after a transient error for a minute, listings and timeouts included.
- **Test.** `TestInterruptedResponseIsRequestedAgain`.
- **Cost.** `restore` and `archive show` take a minute to report an unreachable bucket.
