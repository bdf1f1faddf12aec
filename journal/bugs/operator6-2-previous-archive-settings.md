# operator6-2: a node with the previous archive.toml stopped the archive

- **Found by** a tester, a model.
- **How it showed.** It uploaded to the previous location and released the entries, while `status` said "protected". A cell's restore then refused.
- **Cause.** Nothing compared the nodes' settings.
- **Fix.** `archive enable` leaves a marker at the previous location. A node that finds it keeps uploading, but releases no entry, reports the lag, and as a standby keeps its entries. A marker of the previous retention stops its pruning. `status` also compares a hash of each node's location, in case the marker could not be written.
- **Rejected.** A revision in the file would change its format. Ending the upload would leave no copy outside the nodes until the operator has copied the file.
- **Test.** `TestUploadToARetiredLocationDoesNotCount`, `TestRetiredRetentionPrunesNothing`, `TestNodesWithDifferentArchivesAreNamedAndNotProtected`.
- **Cost.** One listing per verification. The lag grows from `archive enable` until the file is copied.
