# fixes8a-3: a hung archive directory leaked a thread every 2 s

- **Found by** a tester, a model, on real processes.
- **Symptom.** Each node gained 30 blocked threads a minute.
- **Cause.** A regression of the fix for fixes7c-2: each check opened the archive again, and the bound on file operations belongs to one opened store.
- **Fix.** The checks share one store, so they block at most its 256 threads. That still added 22 threads in 75 s, because each check gave up after 2 s. Only the check at the start now does; a later one waits 30 s, and the same run adds 1 or 2. A check opens the archive only if its settings have changed.
- **Cost.** A request that a bucket never answers delays the next check by up to 30 s.
- **Test.** `TestReplacementChecksShareOneArchiveUntilItsSettingsChange`.
