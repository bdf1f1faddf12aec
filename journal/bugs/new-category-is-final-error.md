# A new category of existing assets was a final error on a lagging node

**Found by.** A model testing the clients, by reading. It was reproduced only with a scripted shard.

**How it showed.** A search for the category got `invalid_argument` although the catalog's shard had a later revision.

**Cause.** The [check of an unknown category](record-1-search-with-outdated-catalog.md) compared only the numbers of assets.

**Fix.** From cluster version 3 it compares the revisions too. Earlier versions have no revision.

**Cost.** A field in `ShardLedger`.

**Test.** `TestUnknownCategoryIsFinalOnlyIfTheCatalogIsCurrent`.
