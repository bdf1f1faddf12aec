# U37: a book's depth counted orders that cannot fill

- **Found by** a model reading the documents.
- **Cause.** A level's sums had every order until its removal. A frozen player's order is removed only when another one reaches it. A shard removes at most 256 due orders in an entry.
- **Tried, and undone.** A freeze took the player's orders out of those sums. A tester then froze 500 sellers with 1,000 prices each (fixes7d-4). Each read of the depth visited all their empty levels, and 800 reads a second raised a bystander's median mint from 12 ms to 1.1 s.
- **Fix.** The sums are an index of their own, with only the levels that can fill. A freeze finds its player's orders in a list. Each entry ends by taking up to 2,048 due orders out of the index, ahead of their expiry, and a read is refused as `unavailable` while more are left. Nothing stored or sent changes.
  The tester's script now has a median mint of 12 ms.
- **Rejected on paper.** Filtering in the read visits every order of a level, in every read. Refusing reads during any backlog of expiries would refuse a busy book all the time, because expiries are paced. Knowing which book has the backlog needs a heap for each book.
- **Cost.** A second lookup for each order and fill: up to 0.6 µs on 2.3 (`BenchmarkBook`, three pairs on a loaded machine, whose runs differ by as much). A freeze takes time in the number of its player's resting orders on each shard. A million orders that fall due at once refuse the depth of that shard's books for about 450 entries.
- **Tests.** `TestDepthOmitsOrdersOfFrozenPlayers` and `TestDepthOmitsDueOrdersDuringAMassExpiry`.
