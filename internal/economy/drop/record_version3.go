package drop

import (
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/market"
)

const (
	// tagFirstTime and the following tags are those of listOptionalTimes.
	tagFirstTime = 32

	tagConfirmedPause = 45
	tagAnsweredPeriod = 46
	tagCountedPeriod  = 47
	tagSyncRegions    = 48
)

// version3State is the part of a Drop that only version3Rules uses.
type version3State struct {
	sync    market.PendingSync
	blocked blockedTime
}

// version3Window is the part of a Draw that only version3Rules uses. ClosesAt includes the time for
// which entries were blocked until updatedAt, when trading had been off for outageDuration in all.
type version3Window struct {
	updatedAt, outageDuration hlc.Timestamp
	// closedBlockedDuration is the blocked time that a reopening of a sealed draw would add to ClosesAt.
	closedBlockedDuration hlc.Timestamp
}

// version3Definition is the part of a Definition that only version3Rules sets.
type version3Definition struct {
	// actions is empty unless the drop has deadlines.
	actions actionHistory
	// wasAnnounced says that players knew of the drop before it was closed or cancelled.
	wasAnnounced bool
	// announcementVersion orders the values of wasAnnounced. The creator increments it when the drop ends unannounced
	// there, which overrides a shard that announced it meanwhile, and again if it is a draw that gets winners.
	announcementVersion uint64
}

func (d *version3Definition) mergeHistory(other *version3Definition) (merged version3Definition, isChanged bool) {
	merged.actions, merged.announcementVersion = d.actions.merge(other.actions...), max(d.announcementVersion, other.announcementVersion)
	merged.wasAnnounced = d.wasAnnounced && d.announcementVersion == merged.announcementVersion ||
		other.wasAnnounced && other.announcementVersion == merged.announcementVersion
	return merged, !slices.Equal(merged.actions, d.actions) || merged.wasAnnounced != d.wasAnnounced || merged.announcementVersion != d.announcementVersion
}

func (d *version3Definition) appendHistory(buffer []byte) []byte {
	if buffer = d.actions.append(buffer); d.wasAnnounced {
		buffer = append(buffer, definitionTagAnnounced)
	}
	return wire.AppendOptional(buffer, definitionTagAnnouncementVersion, d.announcementVersion)
}

func (d *version3Definition) readHistory(decoder *wire.Decoder) {
	d.actions = readActionHistory(decoder)
	d.wasAnnounced = decoder.SkipTag(definitionTagAnnounced)
	d.announcementVersion = decoder.ReadOptional(definitionTagAnnouncementVersion)
}

func (d *Drop) listOptionalTimes() []*hlc.Timestamp {
	times := []*hlc.Timestamp{&d.sync.KnownUntil, &d.sync.Deadline, &d.sync.RequestedAt, &d.blocked.learnedAt, &d.blocked.pausedAt, &d.sync.DownSince}
	if d.Draw != nil {
		times = append(times, &d.Draw.closedBlockedDuration)
	}
	return times
}

func (d *Drop) appendSupersededState(buffer []byte) []byte {
	for index, timestamp := range d.listOptionalTimes() {
		buffer = wire.AppendOptional(buffer, tagFirstTime+uint8(index), uint64(*timestamp))
	}
	for _, timestamp := range d.blocked.confirmedPauses {
		buffer = wire.AppendOptional(buffer, tagConfirmedPause, uint64(timestamp))
	}
	buffer = d.sync.Answered.Append(buffer, tagAnsweredPeriod)
	buffer = d.blocked.counted.Append(buffer, tagCountedPeriod)
	return wire.AppendOptional(buffer, tagSyncRegions, uint64(d.sync.AwaitedRegions))
}

func (d *Drop) readSupersededState(decoder *wire.Decoder) {
	for index, timestamp := range d.listOptionalTimes() {
		*timestamp = hlc.Timestamp(decoder.ReadOptional(tagFirstTime + uint8(index)))
	}
	for decoder.SkipTag(tagConfirmedPause) {
		d.blocked.confirmedPauses = append(d.blocked.confirmedPauses, hlc.Timestamp(decoder.ReadUvarint()))
	}
	d.sync.Answered = market.ReadPeriods(decoder, tagAnsweredPeriod)
	d.blocked.counted = market.ReadPeriods(decoder, tagCountedPeriod)
	d.sync.AwaitedRegions = topology.RegionSet(decoder.ReadOptional(tagSyncRegions))
}
