# U7: a player's write and a service's other write both execute under one key

- **Found by** a model that compared G4 with the brief. `TestExecutedRetryOfARejectedPlayerWriteIsTheStatusOfItsKey` and its neighbours in `shared_keys_test.go` have the behaviour. No code was changed.
- **Why no fix exists.** G4 promises one effect for a key, and that a player cannot use up a service's key. After a player's write under `order-1002`, the charge under it either executes or is free.
  Neither write is a retry of the other, and each takes effect once, which is what the brief asks. So it is not among the known issues.

| Option | Why not |
| --- | --- |
| `key_conflict` for the service | A player who guesses the key of a charge avoids it |
| Only UUIDv7 keys for player tokens | A service's key from `DeriveKey` is a UUIDv7 that can be guessed too |
| Separate keys for players and services | The same two effects under another name, and a game server's retry of a player's write would execute twice |
