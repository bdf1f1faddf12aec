package holdings

import (
	"cmp"
	"slices"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// pruneIntervalCount is the number of changes between two prunings.
const pruneIntervalCount = 256

// restrictionSubject is an asset, or a player if isAsset is false.
type restrictionSubject struct {
	player  topology.PlayerID
	asset   catalog.AssetID
	isAsset bool
}

// restrictionChange is the start or the end of a freeze or a binding.
type restrictionChange struct {
	// Both times are the cutoff of the entry that has applied the change. Only superseded rules set an earlier decidedAt.
	decidedAt, appliedAt hlc.Timestamp
	subject              restrictionSubject
	isRestricted         bool
}

// restrictionChanges is in ascending order of appliedAt.
type restrictionChanges []restrictionChange

func (c restrictionChanges) listAppliedSince(start hlc.Timestamp) restrictionChanges {
	index, _ := slices.BinarySearchFunc(c, start, func(change restrictionChange, start hlc.Timestamp) int { return cmp.Compare(change.appliedAt, start) })
	return c[index:]
}

// RestrictionHistory is the records.Set of the shard's latest changes.
// A listing that is settled after its deadline needs the restrictions as of that deadline.
type RestrictionHistory struct {
	changes restrictionChanges
	// bySubject is an index of changes, and is not stored.
	bySubject map[restrictionSubject]restrictionChanges
	// retainedCount is the number of changes after the last Prune.
	retainedCount     int
	isStored, isDirty bool
}

// RecordFreezeChange precedes a freeze or an unfreeze of player.
func (h *Holdings) RecordFreezeChange(player topology.PlayerID, isFrozen bool) {
	if h.isFrozen(player) == isFrozen {
		return
	}
	if h.recordRestrictionChange(restrictionSubject{player: player}, isFrozen); h.OnFreezeChange != nil {
		h.OnFreezeChange(player, isFrozen)
	}
}

// RecordBindingChange follows a catalog update that has changed whether asset is soulbound.
func (h *Holdings) RecordBindingChange(asset catalog.AssetID) {
	h.recordRestrictionChange(restrictionSubject{asset: asset, isAsset: true}, h.getAsset(asset).IsSoulbound)
}

// recordRestrictionChange dates a change by the cutoff of its entry, so it does not affect the listings that are due by then.
func (h *Holdings) recordRestrictionChange(subject restrictionSubject, isRestricted bool) {
	cutoff := hlc.Timestamp(h.context.OpenClock.Cutoff)
	change, isRecorded := restrictionChange{cutoff, cutoff, subject, isRestricted}, true
	if h.context.Superseded.DatesRestrictionsByDecision {
		isRecorded = h.dateByDecision(&change)
	}
	if history := &h.Restrictions; isRecorded {
		history.addChange(change)
		history.isStored, history.isDirty = true, true
	}
}

// WasFrozen reports whether player was frozen at deadline.
func (h *Holdings) WasFrozen(player topology.PlayerID, deadline hlc.Timestamp) bool {
	return h.Restrictions.wasRestricted(restrictionSubject{player: player}, h.CheckRelease(player).Code != 0, deadline)
}

// WasSoulbound is WasFrozen for the binding of asset.
func (h *Holdings) WasSoulbound(asset catalog.AssetID, deadline hlc.Timestamp) bool {
	return h.Restrictions.wasRestricted(restrictionSubject{asset: asset, isAsset: true}, h.CheckTradable(command.Amount{Asset: asset}).Code != 0, deadline)
}

func (r *RestrictionHistory) wasRestricted(subject restrictionSubject, isRestrictedNow bool, deadline hlc.Timestamp) bool {
	for _, change := range r.listSubjectChanges(subject, deadline) {
		if change.decidedAt >= deadline {
			return !change.isRestricted
		}
	}
	return isRestrictedNow
}

func (r *RestrictionHistory) listSubjectChanges(subject restrictionSubject, start hlc.Timestamp) restrictionChanges {
	return r.bySubject[subject].listAppliedSince(start)
}

func (r *RestrictionHistory) addChange(change restrictionChange) {
	if r.bySubject == nil {
		r.bySubject = map[restrictionSubject]restrictionChanges{}
	}
	r.changes, r.bySubject[change.subject] = append(r.changes, change), append(r.bySubject[change.subject], change)
}

func (r *RestrictionHistory) replaceChanges(changes restrictionChanges) {
	r.changes, r.bySubject = nil, nil
	for _, change := range changes {
		r.addChange(change)
	}
}

// Len returns the number of changes.
func (r *RestrictionHistory) Len() int { return len(r.changes) }

// NeedsPruning reports whether pruneIntervalCount changes have followed the last Prune.
func (r *RestrictionHistory) NeedsPruning() bool {
	return len(r.changes) >= r.retainedCount+pruneIntervalCount
}

// Prune deletes the changes that the shard applied before earliestDeadline.
func (r *RestrictionHistory) Prune(earliestDeadline hlc.Timestamp) {
	if retained := r.changes.listAppliedSince(earliestDeadline); len(retained) < len(r.changes) {
		r.replaceChanges(retained)
	}
	r.retainedCount, r.isDirty = len(r.changes), true
}

// BeginCheckpoint implements records.Set.
func (r *RestrictionHistory) BeginCheckpoint(batch *kv.Batch) {
	if r.isDirty {
		r.VisitRecords(batch.Set)
		r.isDirty = false
	}
}

// VisitRecords implements records.Set.
func (r *RestrictionHistory) VisitRecords(visit func(key, value []byte)) {
	if !r.isStored {
		return
	}
	value := records.AppendIntegers(nil, uint64(r.retainedCount))
	for _, change := range r.changes {
		value = records.AppendIntegers(command.AppendPlayer(value, change.subject.player), uint64(change.subject.asset), uint64(change.decidedAt), uint64(change.appliedAt))
		value = wire.AppendBool(wire.AppendBool(value, change.subject.isAsset), change.isRestricted)
	}
	visit([]byte{kv.SpaceState, recordRestrictionHistory}, value)
}

// LoadRecord implements records.Set.
func (r *RestrictionHistory) LoadRecord(_ []byte, decoder *wire.Decoder) {
	r.isStored, r.retainedCount = true, int(decoder.ReadUvarint())
	for decoder.Len() > 0 && decoder.Err() == nil {
		change := restrictionChange{subject: restrictionSubject{player: command.ReadPlayer(decoder)}}
		records.ReadInteger(decoder, &change.subject.asset)
		records.ReadInteger(decoder, &change.decidedAt)
		records.ReadInteger(decoder, &change.appliedAt)
		change.subject.isAsset, change.isRestricted = decoder.ReadBool(), decoder.ReadBool()
		r.addChange(change)
	}
}
