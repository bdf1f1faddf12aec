# Accounts and live operations

**Problem.** A player could not change region or be erased, guild banks led the leaderboards, every service token could mint, and a grant to a list of players needed a script.

## Decisions

Only the chosen options were built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| A moved player's ID | A new one, and the old one forwards | The same ID with a directory: every write of every player would need a lookup |
| Who decides a move | The new ID's shard, without a timeout | A timeout at the old shard: both IDs could be active after a partition |
| Open listings, orders and trades | The move is rejected | Renaming the player in other shards' records: a protocol for each module |
| A large inventory | 128 amounts in each step | One message: no bound on an entry's size or its time to apply |
| Keys of a moved player (G4) | The node that has the call asks the old ID | Copying them: a key is stored as a hash of the player and the text, so a shard cannot list a player's keys |
| Where the state is | A map by account, for the players who have any | Fields of the player's record, which all would pay for |
| Erasure | A tombstone, and sinks that keep G3 | Rewriting other players' ledgers and item histories: they are those players' records, and the audit sums them |
| A token's scope | A claim, with another audience, so that an older node rejects the token | A claim alone: an older node would ignore it and allow everything |
| A bulk job's progress | One opaque key for each player and job, so a repetition resumes | A job record in the world, or a progress file: a second owner of what the keys already decide |
| Mints and sinks by reason | Counters of each replica, outside the replicated state | Replicated totals: reasons are free text, so the state would have no bound |

## Found by tests

- A key has a player's record and a service's, and a move can put them under different IDs. So a shard that has only the service's asks the earlier IDs too. `TestMovesChangeNoAnswerUnderAKey` compares a player who moves with one who stays.
- Erasing each ID separately let an operator erase an old ID and believe the player gone. Now only the latest ID takes an erasure, and passes it back.

## Cost to other writes

Each commit against its parent, on 8 CPUs of a busy machine; 3 or 4 runs each. The ranges overlap, so these runs show no cost, and cannot rule out one of a few percent. `launch-day` was not compared.

| Commit | `BenchmarkApply/mixed`, µs: before | After | `BenchmarkPlayerSize`, bytes |
| --- | --- | --- | --- |
| External references | 4.09 to 4.38 | 4.19 to 4.35 | 260.6 and 260.6 |
| Receipts and debts | 4.42 to 4.54 | 4.43 to 4.75 | 197.3 and 197.3 |
| Mail | 4.07 to 4.56 | 4.37 to 4.67 | 197.5 and 197.5 |
| Metrics and accounts | 4.20 to 4.51 | 4.11 to 4.49 | 197.7 and 197.4 |
