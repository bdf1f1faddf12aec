# fixes18f-2: concurrent `token revoke` commands lost entries of the authority's copy

- **Found by** a tester, a model: 140 and 146 of 200 remained. The nodes had all. No release has that file.
- **Cause.** Each command loaded, merged and saved the file without a lock.
- **Fix.** The file has a lock of its own, so that a revocation does not wait for a topology command.
- **What failed.** The first version retried every error of the lock, so a revocation took 30 s beside a read-only `authority/` (fixes19c-3).
- **Tests.** `TestConcurrentRevocationsAreAllRecorded`, `TestUnwritableRevocationsFailWithoutATimeout`.
