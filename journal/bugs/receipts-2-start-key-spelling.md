# receipts-2: a switch's retry in the other letter case undid a later switch

- **Found by** a model testing the fix of [K12](K12-tools-6-control-executes-twice.md).
- **Symptom.** `switch trading on --key UUID` was repeated with the UUID in upper case while the region with its record was down. It executed again.
- **Cause.** The key that tells the other regions of the first attempt was a hash of the key as it was spelled.
- **Fix.** It is a hash of the canonical spelling.
- **Cost.** None.
- **Test.** `TestEverySpellingOfAKeyHasOneStartKey`.
