# operations-4 and operations-11: commands asked the wrong nodes

**Found by** a model testing the operator's tools (`catalog_export_is_stale.py`, `import_needs_every_region.py`).

**Symptoms.** With one node cut off, `catalog export` printed an old fee, and the documented edit set the world's fee back without listing that change.
An import for one region failed while another region was down.

**Causes.** The export and the update's list of changes used the first answering node's own copy of the catalog. The import required a timestamp and a client for every region.

**Fix.** Both catalog commands read the catalog record from an export, at a cut, of the shard that orders updates. A query to its leader was rejected, because
neither released binary offers one to clients, and the wrong answer would have remained during an upgrade. The import checks its file against the same catalog, or against
that of another shard while this one has no leader, and needs only its own players' shards.

**Cost.** Each of the three commands waits at least 0.5 s for the cut. `catalog export` needs the first region.

**Test.** `TestCatalogExportIgnoresAnIsolatedNodeAndImportAnotherRegion` in `cmd/sunreach`.
