package drop

import (
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/economy/market"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// Transition is what has happened to a shard between its previous entry and the current one.
type Transition struct {
	PreviousVersion format.Version
	PreviousTime    hlc.Timestamp
	// IsRestore says that the entry starts an epoch.
	IsRestore bool
	// Entropy is the leader's random bytes, in the first entry of format.Version3 after a restore.
	Entropy []byte
}

// BeginEntry runs before an entry's timers.
func (s *Set) BeginEntry(transition Transition) {
	if s.Version < format.Version3 {
		return
	}
	if transition.IsRestore || transition.PreviousVersion < format.Version3 {
		s.renewDraws(transition)
		for _, id := range s.ListIDs() {
			if target := s.byID[id]; transition.IsRestore || s.isFromBackup(target) {
				target.visitAuctions(s.Shard, s.Layout, func(_ int, id uint64) { s.listings.RenewDropAuctionSerial(id) })
			}
		}
	}
	if transition.PreviousVersion < format.Version3 {
		s.reportOlderAuctionEnds()
		s.sealOlderDraws()
		for _, id := range s.ListIDs() {
			s.markOlderTimeCounted(s.byID[id], transition.PreviousTime)
			s.sendUpgradeReport(s.byID[id])
			s.publishAnnouncement(s.byID[id])
		}
	}
	if s.Clock.Now.Sub(transition.PreviousTime) >= market.MinDowntime {
		s.startSyncs(transition.PreviousTime)
	}
}

// isFromBackup reports whether target was created before the last restore. The shards start at different
// times and by different clocks, so createdAt decides only after a restore by an earlier release, which has no RestoredAt.
func (s *Set) isFromBackup(target *Drop) bool {
	if s.EpochClock.RestoredAt == 0 {
		return s.IsBeforeEpoch(target.createdAt)
	}
	return target.restoredAt != s.EpochClock.RestoredAt
}

// getUnusedSerial returns the serial for a copy of target that has not been sold. The world may
// have sold it after its backup, so after a restore it gets one from this shard's new range.
func (s *Set) getUnusedSerial(target *Drop, serial uint64) uint64 {
	if s.Version >= format.Version3 && s.isFromBackup(target) {
		return s.IDs.AllocateIDs(objectid.Serial, 1)
	}
	return serial
}
