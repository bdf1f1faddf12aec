# economy-9, K9, K10: one key with a player's and a service's record

**Found by** a model testing the economy's rules (economy-9, `include_player_writes_hides_service_write.py`), and a model reading the journal (K9, K10).

A service's write under a key that a player has used is recorded under a second ID. Three paths read only the first.

| Bug | Symptom | Fix, from version 3 | Test |
| --- | --- | --- | --- |
| economy-9 | With `include_player_writes`, the status and `abandon_key` gave the player's rejection although the service's retry had executed | A write that succeeded or is pending prevails over the player's rejection | `TestExecutedRetryOfARejectedPlayerWriteIsTheStatusOfItsKey` |
| Found while fixing it | That `abandon_key` returned the player's rejection as final, and a delayed retry of the service still executed | It also records `key_abandoned` under the second ID | `TestRejectionFromAbandonKeyIsFinalForALateRetryOfTheService` |
| K9 | The service's retry got `key_expired` as soon as the player's earlier record expired | An expired key's second ID is read too. The redirect needs a record there, because each ID is the other's second ID | `TestResultOfServiceOutlastsTheRecordOfAPlayerWithItsKey` |
| K10 | Without the flag, `key_abandoned` said "no write was executed", and `key_not_found` that none was recorded, after a player's write | Both have `value` 1 and a message that names the player's write | `TestAnswerThatIgnoresAPlayerWriteSaysThatThereIsOne` |

**Why K10 keeps its codes.** `abandon_key` and the status read have no payload. So "the player's client sent the write that the service asks about" and "the player sent
something else under the key of a charge" are the same input. Answering with the player's `ok` would let a player imitate a charge, and the documented rule is that both ignore players' writes.

**Why a key can still have two effects.** The guarantee G4 says one effect per key, and also that a player cannot consume a service's key. If a player's `claim_deliveries` has
executed under `order-1002`, the charge under it either executes, which is a second effect, or does not, which makes the purchase free. No rule keeps both, so each of the two writes takes effect at most once.

**Cost.** `abandon_key`, and a write with an expired key, read a second ID from disk. The evidence in the log has a new form with several IDs.
