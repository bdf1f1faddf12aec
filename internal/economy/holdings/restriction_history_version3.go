package holdings

import "github.com/sulvane/sunreach/internal/base/hlc"

// dateByDecision dates change in cell time, by the clocks of the deciding cell. It returns false
// for a change without a date, which is not recorded and therefore applies to every open listing.
func (h *Holdings) dateByDecision(change *restrictionChange) (isRecorded bool) {
	now, decidedAt, subject := h.context.Clock.Now, h.context.SettingDecidedAt, change.subject
	if !subject.isAsset && h.context.Shards.GetPlayerShard(subject.player) == h.context.Shard {
		decidedAt = now
	}
	change.decidedAt, change.appliedAt = min(decidedAt, now), now
	return !h.context.Superseded.OmitsRestrictionHistory && decidedAt != 0
}

// ClampTimes limits the times of the changes to now, which is lower after the correction of a wrong date.
func (r *RestrictionHistory) ClampTimes(now hlc.Timestamp) {
	future := r.changes.listAppliedSince(now + 1)
	if len(future) == 0 {
		return
	}
	for index, change := range future {
		future[index].decidedAt, future[index].appliedAt = min(change.decidedAt, now), now
	}
	r.replaceChanges(r.changes)
	r.isDirty = true
}
