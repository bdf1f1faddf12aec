# studio4-12: the receipt recipe failed for an ID of over 120 bytes

- **Found by** a tester, a model, on real processes.
- **Symptom.** `invalid_argument`.
- **Cause.** The recipe and the guide copied the ID into the key and the external reference, which have 128 bytes.
- **Fix.** They hash it for the key, and truncate the reference.
- **Test.** `TestRecipes`, `TestGuide`.
