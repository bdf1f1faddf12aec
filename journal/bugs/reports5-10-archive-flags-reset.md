# reports5-10: a new prefix reset the omitted flags

- **Found by** a tester, a model.
- **How it showed.** `archive enable` with another prefix lost the endpoint and the region.
- **Cause.** They were kept only if the location's text was equal.
- **Fix.** They are kept for any bucket, and so is an omitted access key for the same endpoint.
- **Test.** `TestArchiveEnableKeepsTheServerOfABucket`.
- **Cost.** None.
