# K42: gifts fail a recipient's `expected_version` writes

**Found by** a model reading the list of faults. Closed without a change: it asks for a feature that nothing promises.

The version is promised to rise with every change, credits included, and a conditional write to be rejected unless the player has that version. Accepting it after a credit would break a caller that decided
on the whole inventory. A zone server that only needs to exclude other writers has `lease_epoch`, which no credit changes.
