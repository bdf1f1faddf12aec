# K8: a key of version 1 executed again in its canonical spelling

**Found by** a model reading the journal. The tests below reproduce both parts.

**Symptom.** A write that version 1 had recorded under an upper-case UUID, or in NFD, executed again when it was retried in lower case or NFC. One that was retried with its amounts in another order got `key_conflict`.

**Cause.** Version 1 stored hashes of the key and of the payload as they were spelled, and a hash cannot be normalized.

**Fix.** From version 3 a command carries the ID of one variant of its key: upper case, NFD, or the escapes of an `Idempotency-Key` header. A shard that has run an earlier version
looks that up for an unused key, and redirects there if version 1 made the record. For a payload that differs from such a record, it tries every order of up to six amounts.

A node that has not yet learned of the finalization sends no variant, and could execute the other spelling after the canonical one. So a shard that comes from version 1 refuses its new opaque keys as `unavailable`.

**What remains.** The original form is needed for a key that version 1 recorded in mixed case or partly decomposed, and for over six amounts or a quantity that the original had split.
Only the hashes exist, and the candidates are exponentially many. For the amounts the answer is `key_conflict`, which executes nothing. `TestMixedCaseKeyOfVersion1IsFoundInLowerCase` is the expected failure.

**Cost.** A byte in each command with an opaque key, and 16 more if it has a variant. In an upgraded world, a second disk lookup for such a key. A field in the shard's header.

**Tests.** `TestKeyOfVersion1IsFoundInItsOtherSpellings`, `TestEscapedKeyIsAnotherKeyAfterVersion1`, `TestNodeOfVersion1CannotExecuteAnotherSpellingAfterTheFinalization`, `TestWriteOfVersion1IsFoundWithItsAmountsInAnotherOrder`.
