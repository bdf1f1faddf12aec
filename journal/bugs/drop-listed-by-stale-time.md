# `list_drops` showed an announced drop as unannounced, and reads showed an open one as scheduled

- **Found by** a model following a lead from [drop-hidden-by-stale-time](drop-hidden-by-stale-time.md).
- **Symptom.** On real processes, a region that restarted after `announces_at`, cut off from the creator, listed the drop as `unannounced`. In the simulator, with stalled disks, a shard did so too, and showed a drop as `scheduled` 600 ms after `opens_at`.
- **Cause.** A shard's page of drops skipped the check of `get_drop`, and that check ignored the opening.
- **Fix.** Both reads are `unavailable` while an announcement is deferred, or an announcement or opening is unapplied 500 ms after its time. Apply is unchanged.
- **Cost.** One such drop refuses its whole page, for up to 10 s after a restart if a region does not answer. Other regions' pages name that region in `missing_regions`.
- **Tests.** `TestShardWithoutRecentEntryShowsNoOutdatedSchedule`, `TestDeferredAnnouncementIsNotReportedAsAbsent`. The real-process case passes.
