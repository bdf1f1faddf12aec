# fixes8a-3: a hung archive directory leaked a thread every 2 s

- **Found by** a tester, a model, on real processes.
- **Symptom.** Each node gained 30 blocked threads a minute.
- **Cause.** A regression of the fix for fixes7c-2: each check opened the archive again, and the bound on file operations belongs to one opened store.
- **Fix.** The checks share one store, so they block at most its 256 threads.
- **Test.** `TestReplacementChecksShareOneArchiveUntilItsSettingsChange`.
