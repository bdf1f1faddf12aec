# backup-4: a byte-identical HTTP retry minted twice during an upgrade

**Found by** a model testing backups and upgrades, with `backup-4-header-key-executes-twice.py`.

**Symptom.** A mint with `Idempotency-Key: "{\"order\":1002}"` executed on a node of 0328a7b, and again on an upgraded one.

**Cause.** 0328a7b removes only the header's quotes, and 7db0073 also its escapes, whatever the cluster version. So the two record different keys.

**Fix.** Before version 3 a node reads the status of both spellings and uses the one that has a record. A new key gets the spelling of the cluster version: escaped in version 1, so that a retry on a node of
0328a7b finds it too. From version 3 the shard itself looks for a record of version 1 under the escaped spelling; see [K8](K8-keys-of-version-1.md).

Recording the escaped spelling as an alias was rejected: `a\\b` is also a key of its own, which the alias would block forever.

**What remains.** In a world of version 1, the two released binaries disagree with each other, and no spelling suits both. A node of 7db0073 there does not find a new key that this binary has recorded.

**Cost.** Until version 3, up to two status reads for a header with an escape.

**Test.** `TestEscapedKeyHeaderHasTheSpellingThatOtherBinariesRecord`.
