# studio4-10: the recipes denied three features that exist

- **Found by** a tester, a model, on real processes.
- **Symptom.** Search by properties, revoking a token and restoring a region were listed as missing.
- **Cause.** The table was outdated.
- **Fix.** The rows are removed, and the example of a missing player uses an ID that the guide does not create.
- **Test.** None: it is text.
