# limits4-12: a large catalog's export could not be applied

- **Found by** a tester, a model, on real processes.
- **Symptom.** `catalog update` refused the edited export of 52,000 item types in ten languages: `file has 34219198 bytes`.
- **Cause.** The parser had an undocumented limit of 32 MiB, and nothing kept a catalog within it.
- **Fix.** A file has no limit of size, since an update sends only what changed. A tester found a second limit, of 64 MiB, in the TOML reader (fixes7b-2), which is gone too: a request's size bounds what a node parses. Only the catalog of a new world is limited, by its encoded size, and the manual says so.
- **Test.** `TestFileHasNoLimitOfSize`.
