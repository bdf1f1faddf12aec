# sdk-2: the console's list of drops ignored `missing_regions`

- **Found by** a model testing the clients and the console (`sdk-2.py`).
- **Symptom.** During a cut, the Controls view said "No drop has been created." while a drop was selling in the other region.
- **Cause.** `renderDrops` did not read `missing_regions`. Searches, price history and item provenance do.
- **Fix.** The list names the missing regions, and an empty one speaks only for the regions that answer. It has no cost.
- **What remains.** The list does not show a drop that only a missing region has, so the operator must enter its ID.
- **Test.** "the list of drops names its missing regions".
