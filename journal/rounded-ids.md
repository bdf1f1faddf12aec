# IDs that a client has rounded

**Problem.** An ID has its shard in the top 16 bits, so outside the first 32 shards it exceeds 2^53. A client that held a listing's ID in a double bought a neighbouring listing, because IDs were consecutive.
Refusing floating-point literals does not suffice: most encoders print the rounded value as plain digits.

Rounding yields either the double's exact value, a multiple of 256 in the second region, or 17 digits followed by zeros, a multiple of 100. That is one value in 72.

| Option | Verdict |
| --- | --- |
| IDs below 2^53 | A restore needs 45 bits of sequence, and the shard 16 |
| Only odd IDs | It halves the ranges after a restore, and the audit and the repair of the archive count consecutive IDs. The serials of a mint or a drop, and a shard's ledger entries, are documented as consecutive: a correct program would get another item |
| Skip only the values that rounding yields | Chosen for listings, drops, trades and ranges of serials that fit between them. A skipped listing or trade gets an archived record of one byte, so the counts stay as they are |
| The same for a drop's auctions | Their IDs are on different shards, which round differently, so they are odd instead. That doubles [K58](bugs/K58-drop-auctions-after-restore.md)'s wait |
| Refuse those values as JSON numbers | Chosen for what must stay consecutive, and for IDs from before version 4. It also gives a rounding client a message that names the cause |
| Refuse an ID with an exponent that is a multiple of 10, at any size | Added after a model that tested the release bought a neighbouring listing in the first region with Lua's 14 digits. An encoder that trims the zeros of an exact ID is refused too, and must quote it |

## Long ranges of serials

The first conclusion was that a range of 100 serials cannot be consecutive, safe from rounding and usable as exact JSON numbers at once. It assumed that a serial must have the layout of other IDs, but nothing is routed by one.

| Option | Verdict |
| --- | --- |
| Skip the rounded values inside a range | Rejected after a search for its users. Receipts store ranges, the Go client verifies a draw with `first_serial` plus the rank, and a studio workload and several testers' scripts add an index to a mint's serial. All are correct programs, and would get another item |
| Demand a confirming field for those values | Rejected on paper. One in 70 writes of every correct HTTP or stub program would fail until it sets the field, which an old node rejects over HTTP |
| **Issue such a range below 2^53** | Chosen, from version 5. The shard and 35 bits of its usual sequence fit there, under a kind that no serial has had. It stays consecutive, needs no state, and a client that uses doubles gets the right item |

The first version passed all tests, which had few regions. On real nodes with four regions of two shards, an item's history was refused: validation looks up the shard in a serial's top bits. It now asks `GetSerialIssuer`.

## What remains

That is the open bug defaults-3, whose expected failure is `TestRoundedEntryIDCorrectsNoOtherEntry`. Its client sends a rounded ID as a string or over gRPC.

- A restored shard numbers by the time, which takes 45 bits. In 35, 32 years would leave 34 serials a second.
- An issued ID cannot change.
- A ledger entry's ID routes its lookup, and is promised to be consecutive in its shard. Only `compensate` takes one, and accepts it only if the same player has the entry at the rounded value.

In each case a correct program and a rounding one send the same bytes to the same state. So the promise that every ID is accepted as a string conflicts with any refusal.

**Tests.** `TestRoundedIDNamesNoOtherObject`, `TestLongRangeOfSerialsSurvivesADouble`, `TestLongRangesOfSerialsAreExactAndDisjoint`, `TestRoundedSerialInAStringNamesNoOtherItem`, and `TestEveryRoundingMayBeRounded`, which prints random IDs with 14 to 31 digits.
