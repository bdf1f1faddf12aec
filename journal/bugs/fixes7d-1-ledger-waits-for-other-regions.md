# fixes7d-1: a player's ledger waited for other regions

- **Found by** a tester, a model, on real processes.
- **Symptom.** After one gift from another region, each read of a ledger with a player token took 256 ms instead of 2 ms. During a cut the living counterparty was `hidden`.
- **Cause.** A regression of the fix for studio4-9, which asked each counterparty's own shard whether it was erased.
- **Fix.** From cluster version 5 an erasure goes to one shard of each other region, and a node asks only the caller's region. Asking the node's own showed the ID in a region that was added later (fixes8a-2). Finalization sends the earlier erasures. [erased-players.md](../erased-players.md) has the options.
- **Test.** `TestEveryRegionLearnsOfAnErasure`, `TestEventsOfAPlayerTokenNameOnlyPlayersWhoAreNotErased`.
