# The console could not cancel a listing behind a cut

- **Found by** a model testing the clients: while europe and oceania were cut, the cancellation of an oceania listing got no final result.
- **Cause.** `remove_listing` had no player, so the first region executed it and needed its link to the listing's region.
- **Fix.** The console sends it as account 0 of the listing's region. That depends only on the ID, so a retry has the same player and key.
- **Cost.** If no node of that region can be reached, the cancellation is no longer queued in the first region; the operator must repeat it.
- **Test.** "a listing can be cancelled behind a cut" fails without the fix.
