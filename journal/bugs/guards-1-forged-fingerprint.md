# guards-1: a player's write passed for a store's charge

**Found by** a model testing the input guards, with `guards-1-player-imitates-charge.py`.

**Symptom.** A player created an auction with a computed `reserve_price` under the key of a future charge. The charge answered `ok` and took nothing.

**Cause.** A service shares a player's record if the fingerprints are equal. The fingerprint is XXH64, which is invertible, and the operations were not compared.

**Fix.** From version 3 a player token's record also has 128 bits of the SHA-256 of its canonical payload, and every comparison includes the operation.
Replacing the 64 bits by a truncated SHA-256 was rejected on paper: a player who can also vary the charge, such as its quantity, needs only a birthday search.

**What remains.** A record from before version 3 has no digest. One that was forged with the charge's own operation cannot be told from an honest one, and
not sharing it would execute a game server's honest retry twice. A player token cannot `sink`, `mint` or `exchange`, so that concerns only a charge made as a transfer or purchase.
`TestServiceDoesNotShareAForgedWriteOfItsOwnOperationFromVersion2` is the expected failure.

**Cost.** 17 bytes in each record of a player token, 16 in each pending key, and one SHA-256 for each such write. Services' new writes compute none.

**Test.** `TestServiceDoesNotShareAPlayerWriteWithAForgedFingerprint`, which computes a real collision, and `TestServiceSharesAnHonestPlayerWriteFromVersion2`.
