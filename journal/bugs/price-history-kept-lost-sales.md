# Price history kept the sales that a restore had lost

- **Symptom.** After `restore --region` or `--cell`, the other regions still counted the lost sales and ignored as many new ones, even with their token. A model found it by testing the unreleased build.
- **Cause.** The index assumed that a shard's row only grows, also across a snapshot.
- **Fix.** A snapshot replaces each row that it does not extend, and the world's row is added up again from all shards, because a minimum cannot be subtracted. `TestSnapshotRetractsLostSales` covers it.
