# Hiding an erased player from player tokens

Only a player's own shard knows of its erasure, and its ID is in records all over the world (studio4-9). The options were compared by reading the code; none but the chosen ones was built.

| Option | Verdict |
| --- | --- |
| Rewrite the records | Ledger pages and the trail are hashed, and the shard does not know which others have the ID |
| Send every node the set of erased IDs | A new replicated format that grows forever, and that is late during a cut |
| Never show a player token another ID | Exact and free, but a player's history would not say who sent a gift. Chosen for listings, where each viewer of a busy auction would otherwise repeat the same lookups. An open listing's seller and highest bidder stay, because neither can be erased |
| Ask the ID's shard with each response | Built first. One gift from another region raised each read of a ledger from 2 ms to 256 ms, and a cut hid living players ([fixes7d-1](bugs/fixes7d-1-ledger-waits-for-other-regions.md)). A cache would still wait once, or show an ID after its erasure |
| Tell one shard of each region, and ask that | Chosen for a player's own ledger, events and trades. It costs a message and a permanent record for each erasure and region, and is late during a cut. A shard that is silent for 500 ms hides the ID instead of failing the read |
| Let the answering shard mark it | Chosen for a draw's entries, which are on their players' shards. Services keep the ID, or they could not verify the draw |

The erased player's own token is refused by the same lookup, wherever a response has a record of it that was read without its account. Revoking its tokens instead would use one of the 10,000 revocations for each erasure.
