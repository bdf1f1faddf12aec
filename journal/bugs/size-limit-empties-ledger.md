# A new size limit deleted a shard's whole ledger

- **Found by** a model testing the remedy for a full disk. Both releases have it. Promises HI-1, G3-2.
- **Symptom.** With 600 KB of entries, `ledger_bytes_per_shard = 400000` left none, not even the mint just before the update.
- **Cause.** Without a size limit a segment spans 1/32 of the age limit. The ledger dropped whole segments while it was too large, so also the only one.
- **Fix.** From version 3 the size limit drops a segment only if the rest is within two steps of the limit.
- **Rejected.** Splitting the segment needs the totals of its parts, which apply cannot read from disk. A fixed size for every segment would make memory grow with history.
- **Cost.** After a limit is lowered, up to one earlier segment stays until newer entries reach the limit, or its age prunes it. On nearly full disks only the age can, as a model testing this fix saw, so the runbook names that limit. The frozen rules of versions 1 and 2 keep the defect.
- **Test.** `TestNewSizeLimitPrunesOnlyTheExcess`.
