# U37: a book's depth counts orders that cannot fill (open)

- **Found by** a model reading the documents.
- **Cause.** A level's sums have every order until its removal. A frozen player's order is removed only when another one reaches it. A shard removes at most 256 due orders in an entry.
- **Tried, and undone.** A freeze took the player's orders out of those sums, through a list for each player. Beside a million orders a fill took 1.85 µs instead of 1.68, and a resting order 1.93 instead of 1.70 (medians of five pairs, on a loaded machine).
  A tester then froze 500 sellers with 1,000 prices each (fixes7d-4). Each read of the depth visited all their empty levels, and 800 reads a second raised a bystander's median mint from 12 ms to 1.1 s. That is worse than the bug.
- **Rejected on paper.** Filtering in the read visits every order of a level. Subtracting due orders is the unbounded work that the limit of 256 avoids.
- **Left to try.** A second index with only the levels that can fill.
- **Tests.** `TestDepthOmitsOrdersOfFrozenPlayers` and `TestDepthOmitsDueOrdersDuringAMassExpiry` are expected failures.
