# A write that a quota refused used daily quota if its key was in upper case

- **Found by** a model testing this release's fixes. It breaks CL-3. No release has quotas.
- **How it showed.** `open_trades` refused 22 writes of a frozen player with upper-case UUIDv4 keys. They used up the player's 20 permanent keys of the day.
- **Cause.** A key in another spelling first records an alias. That skipped the quotas on open objects and had twice the daily ones, so that a retry could reach its result.
- **Fix.** If the quotas do not admit both the alias and a new write, the shard redirects to the canonical key and records nothing. A retry thus finds its result at any usage.
  The alias only stops a node that takes keys as spelled. From version 3, `checkVariantKey` does that in a world that was upgraded from version 1.
- **Rejected** without a trial: never recording a player's alias. It would change every such write for a defect at the limit.
- **Cost.** Each retry without an alias takes a commit. An alias still stays, and counts once, if its write is refused for another reason or a concurrent write fills the quota between the two commits.
- **Test.** `TestQuotaRefusalRecordsNoKeyAlias`.
