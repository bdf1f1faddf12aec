# U37: a book's depth counted orders that cannot fill

- **Found by** a model reading the documents.
- **Cause.** A level's sums had every order until its removal. A frozen player's order is removed only when another one reaches it, so it could count for its whole duration.
- **Fix.** A freeze takes the player's orders out of those sums, through a list for each player, and an unfreeze adds them again. Nothing of it is stored, so it holds in every cluster version.
  Filtering in the read was rejected on paper: a public read would visit every order of a level, on the shard's queue.
- **Test.** `TestDepthOmitsOrdersOfFrozenPlayers`. The promise check no longer requires an order in the depth while its player may be frozen.
- **Cost.** Two handles and a flag for each resting order, and a map entry for each of their players. In `BenchmarkBook/one_fill` beside a million orders, a fill took 1.85 µs instead of 1.68, and a resting order 1.93 instead of 1.70;
  on an empty book both changed by 2% at most. Those are medians of five pairs of runs on a loaded machine. Three shorter pairs had shown up to 38% more, and once twice the time.
- **Still open.** A shard removes at most 256 due orders in an entry, so during a mass expiry the others still count. `TestDepthOmitsDueOrdersDuringAMassExpiry` is the expected failure.
  Subtracting them, in the read or in the entry, is the unbounded work that this limit exists to avoid, so it was not built.
