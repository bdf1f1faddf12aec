# A frozen player's refused transfer of unique items used its permanent keys

- **Found by** a model testing this release's fixes. It breaks CL-3. No release has quotas.
- **How it showed.** `permanent_records_per_day` refused 22 transfers with upper-case UUIDv4 keys. They used 19 of the player's 20 keys of the day.
- **Cause.** The check before an alias covered only the buckets that the alias uses. A frozen player's keys and unique items have different buckets.
- **Fix.** `CheckWrite` checks every bucket that the canonical write uses, and still charges only the alias. There was no failed attempt, and it has no cost.
- **Test.** `TestRefusedItemTransferOfFrozenPlayerRecordsNoKeyAlias`.
