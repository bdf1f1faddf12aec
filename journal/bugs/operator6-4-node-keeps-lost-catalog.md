# operator6-4: a node without shards kept a catalog that a restore had lost

- **Found by** a tester, a model, on real processes.
- **Symptom.** After `restore --cell` without the last catalog update, a mint through such a node gave the asset that had since taken the lost ID.
- **Cause.** A node never took a catalog with a lower revision or fewer assets.
- **Fix.** That rule now holds only between local replicas. A polled catalog is replaced by the next one from any source.
- **Test.** `TestPolledCatalogIsReplacedByOneWithFewerAssets`.
