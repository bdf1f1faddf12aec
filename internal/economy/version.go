package economy

import (
	"fmt"
	"strings"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// unregisteredRecordTypes has the second byte of the keys of kv.SpaceState that
// are not in a records.Set: those of the header, the outbox, the keys and the ledger.
const unregisteredRecordTypes = string(recordHeader) + "IOP" + "EKW" + "BGL"

// GetVersion returns the cluster version whose rules the shard applies: the
// highest of any entry or message so far. It is constant during an entry.
func (s *State) GetVersion() format.Version { return s.context.Version }

// checkedEntry is what applies before an entry's commands and messages.
type checkedEntry struct {
	version          format.Version
	time             hlc.EntryTime
	channelPositions []outbox.ChannelPosition
	entropy          []byte
	addedRegions     []addedRegion
	stalledShards    []topology.ShardID
	nearlyFullShards []topology.ShardID
}

// checkEntry returns an error if this binary cannot apply all of entry. It changes nothing.
func (s *State) checkEntry(entry []byte) (checked checkedEntry, err error) {
	checked.time = hlc.EntryTime{Timestamp: GetEntryTimestamp(entry), CellTime: GetEntryTimestamp(entry)}
	entryVersion := format.Version(entry[0])
	if err := entryVersion.Check(); err != nil {
		return checked, err
	}
	checked.version = max(s.context.Version, entryVersion)
	if s.isRestored {
		checked.version = max(checked.version, format.Version2) // format.Version1 has no epochs.
	}
	decoder := wire.NewDecoder(entry)
	decoder.ReadFixed(entryHeaderSizeBytes)
	var part entryPart
	for decoder.Len() > 0 {
		part.decode(&decoder)
		// In an entry of format.Version1, every binary answers invalid_argument instead.
		if operation, isUnknown := command.FindUnknownOperation(part.command); isUnknown && entryVersion > format.Version1 {
			return checked, fmt.Errorf("operation=%d is unknown to this binary", operation)
		}
		if part.tag == partCellTime {
			checked.time.CellTime, checked.time.Continuity = part.cellTime, part.continuity
		}
		if part.tag == partClockStep {
			checked.time.Step = part.clockStep
		}
		if part.tag == partMaxTimeLag {
			checked.time.MaxLag = part.maxTimeLag
		}
		if part.tag == partGap {
			checked.time.FollowsGap = true
		}
		if part.tag == partFailover {
			checked.time.FollowsFailover = true
		}
		if part.tag == partRefusal {
			checked.time.RefusesWrites = true
		}
		if part.tag == partStalledShard {
			checked.stalledShards = append(checked.stalledShards, part.destination)
		}
		if part.tag == partNearlyFullShard {
			checked.nearlyFullShards = append(checked.nearlyFullShards, part.destination)
		}
		if part.tag == partEntropy {
			checked.entropy = part.entropy
		}
		if part.tag == partRegion {
			checked.addedRegions = append(checked.addedRegions, part.addedRegion)
		}
		if part.tag == partChannelPosition {
			checked.channelPositions = append(checked.channelPositions, part.channelPosition)
		}
		if part.tag != partMessages {
			continue
		}
		for encoded := range part.batch.Messages() {
			messageVersion, err := message.CheckVersion(encoded)
			if err != nil {
				return checked, fmt.Errorf("message from shard %s: %w", part.batch.Source, err)
			}
			checked.version = max(checked.version, messageVersion)
		}
	}
	return checked, decoder.Err()
}

// raiseVersion makes the shard apply the rules of version, which is not lower than its own.
func (s *State) raiseVersion(version format.Version) {
	leavesVersion1 := s.context.Version == format.Version1 && version > format.Version1
	if s.context.Version < format.Version3 && version >= format.Version3 && s.context.Clock.Timestamp != 0 {
		s.precedingVersion = s.context.Version
	}
	previous := s.context.Version
	s.context.SetVersion(version)
	s.listings.SelectRules(previous)
	s.drops.SelectRules(version)
	s.context.Keys.SetRules(&s.context.Superseded)
	s.context.OpenClock.SetRules(&s.context.Superseded)
	s.holdings.SelectLedgerRules()
	if leavesVersion1 {
		// These marks include open objects. The next mark covers their closed ones.
		s.archiveMarks = nil
		s.inventory.BeginVersion2()
	}
	if leavesVersion1 || previous < format.Version4 && version >= format.Version4 {
		s.settings.ReportTradingSwitch()
	}
}

// finishUpgrade takes the steps of an upgrade from previous that send messages or publish changes, and so need the entry's time and output.
func (s *State) finishUpgrade(previous format.Version) {
	if previous == format.Version1 && s.context.Version > format.Version1 {
		s.inventory.BroadcastFreezes()
		s.drops.SuspendPausedAuctions()
	}
	if previous < format.Version3 && s.context.Version >= format.Version3 {
		s.trades.ReportOffers()
		s.settings.ReportLastTradingChange()
	}
	if previous < format.Version5 && s.context.Version >= format.Version5 {
		s.trades.ReportInvitations()
		s.accounts.ReportErasures()
		s.accounts.RecordUnannouncedMoves()
	}
}

// omitLaterTimeFields returns entryTime without the fields that an entry of version lacks.
func omitLaterTimeFields(entryTime hlc.EntryTime, version format.Version) hlc.EntryTime {
	switch version {
	case format.Version1:
		entryTime.CellTime, entryTime.Continuity = entryTime.Timestamp, hlc.Continuous
		fallthrough
	case format.Version2:
		entryTime.Step, entryTime.MaxLag = 0, 0
		fallthrough
	case format.Version3:
		entryTime.FollowsGap, entryTime.RefusesWrites = false, false
		fallthrough
	case format.Version4:
		entryTime.FollowsFailover = false
	}
	return entryTime
}

// checkRecordTypes fails if reader has a state record that loading would skip.
func (s *State) checkRecordTypes(reader kv.Reader) error {
	knownTypes := unregisteredRecordTypes + string(s.context.Records.ListRecordTypes())
	for first := 0; first <= 0xff; first++ {
		last := first
		for last <= 0xff && strings.IndexByte(knownTypes, byte(last)) < 0 {
			last++
		}
		if last == first {
			continue
		}
		upper := kv.GetPrefixEnd([]byte{kv.SpaceState, byte(last - 1)})
		err := kv.ScanRange(reader, []byte{kv.SpaceState, byte(first)}, upper, func(key, _ []byte) error {
			return fmt.Errorf("record type=%q is unknown to this binary", key[1])
		})
		if err != nil {
			return err
		}
		first = last
	}
	return nil
}

// mayRenewSecrets reports whether the entry may be the first of format.Version3 or later after a restore of state.
func (b *EntryBuilder) mayRenewSecrets(state *State) bool {
	if !state.isRestored && (state.context.Epoch == 0 || state.context.Version >= format.Version3) {
		return false
	}
	checked, err := state.checkEntry(b.Finish(0, 0))
	return err == nil && checked.version >= format.Version3
}
