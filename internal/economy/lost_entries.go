package economy

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/economy/message"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// A shard loses committed entries in two ways. A restore takes all shards back to
// one cut, and they continue in a new epoch. If only its own disks go back, other
// shards contradict it, and it halts.

// MarkRestored returns the value to store for a record of a shard's backup. The
// marked shard starts a new epoch with its first entry. It keeps its version until
// then, so that a backup of format.Version1 goes through the steps of an upgrade.
func MarkRestored(shard topology.ShardID, restoredAt hlc.Timestamp, key, value []byte) ([]byte, error) {
	if !bytes.Equal(key, headerKey) {
		return value, nil
	}
	s := newState(shard)
	if err := s.loadHeader(value); err != nil {
		return nil, fmt.Errorf("restore shard %s: %w", shard, err)
	}
	s.isRestored, s.context.IsResumed, s.context.EpochClock.RestoredAt = true, false, restoredAt
	s.context.LastDropIDs = nil
	return s.appendHeader(nil), nil
}

// BuildFreezeRecord returns the record that every other shard needs if the given record of
// shard is that of a frozen player, and otherwise nils. format.Version1 has not written it.
func BuildFreezeRecord(shard topology.ShardID, key, value []byte) (freezeKey, freezeValue []byte) {
	return holdings.BuildFreezeRecord(shard.Region(), key, value)
}

// IsInitial reports whether the shard has applied no entry since its genesis or restore.
func (s *State) IsInitial() bool { return s.isRestored || s.context.Clock.Timestamp == 0 }

func (s *State) startEpoch(cellTime hlc.Timestamp) {
	previousIDs := s.context.IDs
	ledgerSequence, holdID := s.context.StartEpoch(cellTime)
	s.recordSkippedIDs(previousIDs)
	s.holdings.Ledger.SkipTo(ledgerSequence)
	s.holds.LastID, s.isRestored = max(s.holds.LastID, holdID), false
}

// GetEntryDelay returns how far a restored shard's ledger is ahead of its range of positions.
// Messages and timers cannot be refused, so the leader delays its next entry by that much.
func (s *State) GetEntryDelay() time.Duration {
	if s.isRestored {
		return 0
	}
	_, nextSequence := s.holdings.Ledger.GetRange()
	return s.context.GetLedgerDelay(nextSequence)
}

// IsNearLedgerRangeEnd reports whether several entries in flight could take a restored shard's ledger past its range, before GetEntryDelay
// has any effect. One entry overshoots it by at most about 2 s of positions, which is less than a cell's restore takes.
func (s *State) IsNearLedgerRangeEnd() bool {
	const marginCount = 1 << 20
	_, nextSequence := s.holdings.Ledger.GetRange()
	return s.isRestored || s.context.GetLedgerDelay(nextSequence+marginCount) > 0
}

// AddChannelPosition adds another shard's channel position, which halts the shard if it is ahead
// of it. The entry must be of format.Version2 or later.
func (b *EntryBuilder) AddChannelPosition(channelPosition outbox.ChannelPosition) {
	b.parts = channelPosition.Append(append(b.parts, partChannelPosition))
}

// AddChecksumProbe makes the shard send verifierShard a message.KindChecksumProbe. The entry must be of format.Version3 or later.
func (b *EntryBuilder) AddChecksumProbe(verifierShard topology.ShardID) {
	b.parts = binary.AppendUvarint(append(b.parts, partChecksumProbe), uint64(verifierShard))
}

// sendChecksumProbe includes the timestamp, so that a probe of a forked history has another checksum.
func (s *State) sendChecksumProbe(verifierShard topology.ShardID) {
	s.messages.SendNotice(verifierShard, &message.Notice{Kind: message.KindChecksumProbe, Arguments: message.Arguments{Unsigned: uint64(s.context.Clock.Timestamp)}})
}

func ignoreChecksumProbe(*message.Notice) error { return nil }

// IsHalted reports whether the shard has lost entries that another shard depends on.
// It then refuses every command, and no entry changes anything but its time.
func (s *State) IsHalted() bool { return s.haltCause != 0 }

// GetHaltCause returns the shard whose channel position halted this one.
func (s *State) GetHaltCause() (peer topology.ShardID, isHalted bool) {
	return topology.ShardID(s.haltCause - 1), s.IsHalted()
}

// applyChannelPositions applies the channel positions of an entry, before its other parts.
func (s *State) applyChannelPositions(channelPositions []outbox.ChannelPosition) {
	for _, channelPosition := range channelPositions {
		if !s.IsHalted() && channelPosition.IsAheadOf(s.messages.Outbox, s.inbox) {
			s.haltCause = uint64(channelPosition.Peer) + 1
		}
	}
}

// refuseCommands is applyParts for a halted shard.
func refuseCommands(encoded []byte, output *Output) {
	decoder := wire.NewDecoder(encoded)
	var part entryPart
	for decoder.Len() > 0 {
		if part.decode(&decoder); part.command != nil {
			output.Results = append(output.Results, command.NewResult(command.CodeUnavailable))
		}
	}
}
