# catalog-2: the update of a large catalog silently undid a concurrent one

- **Found by** a model testing this release's fixes to the catalog (`catalog-2.py`).
- **Cause.** The fix of K53 read the catalog a second time to build the partial file, and stated every rule in it. So the shard could not tell that the operator's file had omitted a key.
- **Fix.** The request is built from the catalog that was checked. The partial file is the operator's own without the unchanged assets, and the shard checks its omissions as it does a whole file's.
- **Cost.** None.
- **Test.** `TestPartialCatalogResetsNothingByOmission`.
