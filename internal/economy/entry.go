package economy

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/drop"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/economy/superseded"
)

// An entry is a cluster version, a timestamp, the set of unreachable regions,
// and then any number of tagged parts, which apply in order. A partCellTime, a partClockStep, a partMaxTimeLag, a partGap, a partFailover, a partRefusal,
// the added regions, the stalled and nearly full shards and the channel positions apply first. Without a partCellTime, the cell time is the timestamp.
const entryHeaderSizeBytes = 11

const (
	partCommand = iota + 1
	partCommandWithEvidence
	partMessages
	partAcknowledgement
	partCommandWithAbsentTarget
	partCellTime
	partChannelPosition
	partEntropy
	partChecksumProbe
	partClockStep
	partMaxTimeLag
	partGap
	partRefusal
	partRegion
	partStalledShard
	partRefusedBid
	partNearlyFullShard
	partReceiptEvidence
	partFailover
)

// EntryBuilder encodes log entries. The zero value is ready to use.
type EntryBuilder struct {
	// Version is the entries' cluster version, to which they raise the shard's.
	// Zero means format.Latest.
	Version format.Version
	parts   []byte
}

// Reset discards the parts added so far.
func (b *EntryBuilder) Reset() { b.parts = b.parts[:0] }

// SizeBytes returns the size of the parts added so far.
func (b *EntryBuilder) SizeBytes() int { return len(b.parts) }

// AddCommand adds an encoded command, and the evidence of its lookup if it has any.
func (b *EntryBuilder) AddCommand(encoded, evidence []byte) {
	if len(evidence) == 0 {
		b.parts = wire.AppendBytes(append(b.parts, partCommand), encoded)
		return
	}
	b.parts = wire.AppendBytes(wire.AppendBytes(append(b.parts, partCommandWithEvidence), encoded), evidence)
}

// AddCommandWithAbsentTarget is AddCommand for a command whose lookup at a drop's creator has
// found, since the command arrived, that its target does not exist.
func (b *EntryBuilder) AddCommandWithAbsentTarget(encoded, evidence []byte) {
	b.parts = wire.AppendBytes(wire.AppendBytes(append(b.parts, partCommandWithAbsentTarget), encoded), evidence)
}

// AddMessages adds messages from another shard.
func (b *EntryBuilder) AddMessages(batch outbox.Batch) {
	b.parts = batch.Append(append(b.parts, partMessages))
}

// AddAcknowledgement discards a channel's messages up to and including sequence.
func (b *EntryBuilder) AddAcknowledgement(destination topology.ShardID, lane outbox.Lane, sequence uint64) {
	b.parts = binary.AppendUvarint(append(b.parts, partAcknowledgement, byte(lane)), uint64(destination))
	b.parts = binary.AppendUvarint(b.parts, sequence)
}

// AddStalledShard says that shard does not answer the leader's messages. It adds nothing before format.Version4.
func (b *EntryBuilder) AddStalledShard(shard topology.ShardID) {
	if !superseded.SelectRules(cmp.Or(b.Version, format.Latest)).OmitsStalledShards {
		b.parts = binary.AppendUvarint(append(b.parts, partStalledShard), uint64(shard))
	}
}

// AddNearlyFullShard says that shard lacks disk space. It adds nothing before format.Version5.
func (b *EntryBuilder) AddNearlyFullShard(shard topology.ShardID) {
	if !superseded.SelectRules(cmp.Or(b.Version, format.Latest)).OmitsNearlyFullShards {
		b.parts = binary.AppendUvarint(append(b.parts, partNearlyFullShard), uint64(shard))
	}
}

// AddRefusedBid says that the leader has refused a bid on listingID without an entry. It adds nothing before format.Version5.
func (b *EntryBuilder) AddRefusedBid(listingID uint64) {
	if !superseded.SelectRules(cmp.Or(b.Version, format.Latest)).OmitsRefusedBids {
		b.parts = binary.AppendUvarint(append(b.parts, partRefusedBid), listingID)
	}
}

// AddReceiptEvidence adds the result of State.PrepareReceiptLookup, which has none before format.Version5.
func (b *EntryBuilder) AddReceiptEvidence(evidence []byte) {
	b.parts = wire.AppendBytes(append(b.parts, partReceiptEvidence), evidence)
}

// AddCellTime adds the cell time, continuity, step, lag and marks of the entry whose
// timestamp Finish gets next. It omits those that the entry's version lacks.
func (b *EntryBuilder) AddCellTime(entryTime hlc.EntryTime) {
	entryTime = omitLaterTimeFields(entryTime, cmp.Or(b.Version, format.Latest))
	if entryTime.CellTime != entryTime.Timestamp || entryTime.Continuity != hlc.Continuous {
		b.parts = binary.AppendUvarint(append(b.parts, partCellTime, byte(entryTime.Continuity)), uint64(entryTime.CellTime))
	}
	if entryTime.Step > 0 {
		b.parts = binary.AppendUvarint(append(b.parts, partClockStep), uint64(entryTime.Step))
	}
	if entryTime.MaxLag > 0 {
		b.parts = binary.AppendUvarint(append(b.parts, partMaxTimeLag), uint64(entryTime.MaxLag))
	}
	if entryTime.FollowsGap {
		b.parts = append(b.parts, partGap)
	}
	if entryTime.FollowsFailover {
		b.parts = append(b.parts, partFailover)
	}
	if entryTime.RefusesWrites {
		b.parts = append(b.parts, partRefusal)
	}
}

// Finish returns the entry in a new slice. It does not reset the builder.
func (b *EntryBuilder) Finish(timestamp hlc.Timestamp, unreachable topology.RegionSet) []byte {
	header := [entryHeaderSizeBytes]byte{byte(cmp.Or(b.Version, format.Latest))}
	binary.LittleEndian.PutUint64(header[1:], uint64(timestamp))
	binary.LittleEndian.PutUint16(header[9:], uint16(unreachable))
	return bytes.Join([][]byte{header[:], b.parts}, nil)
}

// GetEntryTimestamp returns an entry's timestamp, or zero if entry is empty.
func GetEntryTimestamp(entry []byte) hlc.Timestamp {
	if len(entry) < entryHeaderSizeBytes {
		return 0
	}
	return hlc.Timestamp(binary.LittleEndian.Uint64(entry[1:]))
}

// Apply executes the committed entry at index and overwrites output. Due timers
// fire first. An empty entry, such as a Raft configuration change, does nothing.
// If this binary does not know a part of entry, Apply panics and changes nothing.
func (s *State) Apply(index uint64, entry []byte, output *Output) {
	s.context.SkippedRowCount, s.context.CostlyCommands = 0, s.context.CostlyCommands[:0]
	if len(entry) == 0 {
		output.reset(s.context.Clock.Timestamp)
		return
	}
	checked, err := s.checkEntry(entry)
	if err != nil {
		panic(fmt.Sprintf("economy: shard %s: cannot apply the entry at index=%d: %v", s.context.Shard, index, err))
	}
	previousTime := s.context.Clock.Now
	transition := drop.Transition{PreviousVersion: s.context.Version, PreviousTime: previousTime, IsRestore: s.isRestored, Entropy: checked.entropy}
	s.raiseVersion(checked.version)
	s.context.AdvanceClock(checked.time)
	output.reset(s.context.Clock.Timestamp)
	if s.applyChannelPositions(checked.channelPositions); s.IsHalted() {
		refuseCommands(entry[entryHeaderSizeBytes:], output)
		return
	}
	if s.isRestored {
		s.startEpoch(checked.time.CellTime)
	}
	s.context.EpochClock.Advance(checked.time.CellTime)
	s.output, s.context.Unreachable = output, topology.RegionSet(binary.LittleEndian.Uint16(entry[9:]))
	s.context.StalledShards, s.context.NearlyFullShards = checked.stalledShards, checked.nearlyFullShards
	s.holdings.BeginEntry(output.ScoreChanges)
	s.holds.Completions, s.listings.Changes, s.listings.PriceChanges = output.Completions, output.ListingChanges, output.PriceChanges
	s.finishUpgrade(transition.PreviousVersion)
	if !s.context.Superseded.KeepsDelaysAfterStepBack && previousTime.Sub(checked.time.CellTime) > hlc.MaxFollowedStep {
		s.drops.EndDelays()
		s.settings.EndDelay()
	}
	s.context.Keys.Advance(s.context.Clock.Now, s.context.Clock.GetRetentionTime())
	s.holdings.Ledger.Advance(s.context.Clock.Timestamp, s.context.Clock.GetRetentionTime())
	if checked.time.Step > 0 {
		s.holdings.Ledger.RecordClockStep(checked.time.CellTime, checked.time.Step)
	} else if s.context.Clock.Now < previousTime {
		s.holdings.Ledger.DiscardClockSteps(s.context.Clock.Now)
	}
	s.messages.Outbox.ReleaseStaged(previousTime, s.context.Clock.Now, s.context.Unreachable)
	s.pruneArchive()
	previousCutoff := s.context.OpenClock.Cutoff
	s.listings.BeginEntry(previousTime, s.context.OpenClock.Advance(s.context.Clock.Now, s.context.FollowsGap || transition.IsRestore))
	if s.context.FollowsFailover {
		s.listings.BeginFailoverWindow(previousCutoff)
	}
	s.drops.BeginEntry(transition)
	s.orders.Books.BeginEntry()
	for _, added := range checked.addedRegions {
		s.addRegion(added)
	}
	s.sendDropsToAddedRegions()
	s.deliverLocalMessages()
	s.fireTimers(previousTime)

	s.applyParts(entry[entryHeaderSizeBytes:])
	s.drops.EndEntry()
	s.deliverLocalMessages()
	s.listings.EndEntry()
	s.orders.Books.EndEntry()
	s.receipts.Registry.EvictOldRows()
	for index := 0; s.trail.HasPendingActions() && index < len(s.holds.Completions); index++ {
		s.trail.CompleteAction(s.holds.Completions[index].KeyID, s.holds.Completions[index].Result)
	}
	output.ScoreChanges, output.Completions = s.holdings.ScoreChanges, s.holds.Completions
	output.ListingChanges, output.PriceChanges = s.listings.Changes, s.listings.PriceChanges
}

// entryPart is a decoded part. Only the fields of its tag are meaningful.
type entryPart struct {
	tag uint8
	// command is nil in a part that has none.
	command, evidence []byte
	batch             outbox.Batch
	// An acknowledgement has these, and a partChecksumProbe, partStalledShard or partNearlyFullShard has destination.
	destination topology.ShardID
	lane        outbox.Lane
	sequence    uint64
	// A partCellTime has these.
	cellTime        hlc.Timestamp
	continuity      hlc.Continuity
	channelPosition outbox.ChannelPosition
	entropy         []byte
	clockStep       time.Duration
	maxTimeLag      time.Duration
	addedRegion     addedRegion
	listingID       uint64
}

func (p *entryPart) decode(decoder *wire.Decoder) {
	p.tag, p.command, p.evidence = decoder.ReadUint8(), nil, nil
	switch p.tag {
	case partCommand:
		p.command = decoder.ReadBytes()
	case partCommandWithEvidence, partCommandWithAbsentTarget:
		p.command, p.evidence = decoder.ReadBytes(), decoder.ReadBytes()
	case partMessages:
		p.batch.Decode(decoder)
	case partAcknowledgement:
		p.lane, p.destination, p.sequence = outbox.Lane(decoder.ReadUint8()), topology.ShardID(decoder.ReadUvarint()), decoder.ReadUvarint()
	case partCellTime:
		if p.continuity, p.cellTime = hlc.Continuity(decoder.ReadUint8()), hlc.Timestamp(decoder.ReadUvarint()); p.continuity > hlc.Accepted {
			decoder.Fail()
		}
	case partChannelPosition:
		p.channelPosition = outbox.ReadChannelPosition(decoder)
	case partEntropy:
		p.entropy = decoder.ReadBytes()
	case partChecksumProbe, partStalledShard, partNearlyFullShard:
		p.destination = topology.ShardID(decoder.ReadUvarint())
	case partClockStep:
		p.clockStep = time.Duration(decoder.ReadUvarint())
	case partMaxTimeLag:
		p.maxTimeLag = time.Duration(decoder.ReadUvarint())
	case partRegion:
		p.addedRegion = readAddedRegion(decoder)
	case partRefusedBid:
		p.listingID = decoder.ReadUvarint()
	case partReceiptEvidence:
		p.evidence = decoder.ReadBytes()
	case partGap, partFailover, partRefusal:
	default:
		decoder.Fail()
	}
}

// applyParts applies parts that checkEntry has passed.
func (s *State) applyParts(encoded []byte) {
	s.window = windowPool.Get().(*window)
	decoder := wire.NewDecoder(encoded)
	var part entryPart
	for decoder.Len() > 0 {
		switch part.decode(&decoder); part.tag {
		case partCommand, partCommandWithEvidence:
			s.pushCommand(part.command, part.evidence)
		case partCommandWithAbsentTarget:
			s.executeWindow()
			s.context.IsTargetAbsent = true
			s.pushCommand(part.command, part.evidence)
			s.executeWindow()
			s.context.IsTargetAbsent = false
		case partMessages:
			s.output.HasBacklogMessages = s.output.HasBacklogMessages || part.batch.Lane == outbox.LaneBacklog
			s.inbox.Accept(part.batch, func(encoded []byte) { s.pushMessage(part.batch.Source, encoded) })
		case partAcknowledgement:
			s.executeWindow()
			s.messages.Acknowledge(part.destination, part.lane, part.sequence)
		case partChecksumProbe:
			s.executeWindow()
			s.sendChecksumProbe(part.destination)
		case partRefusedBid:
			s.executeWindow()
			s.listings.ReportRefusedBid(part.listingID)
		case partReceiptEvidence:
			s.executeWindow()
			s.receipts.Registry.ApplyEvidence(part.evidence)
			s.deliverLocalMessages()
		}
	}
	s.executeWindow()
	windowPool.Put(s.window)
	s.window = nil
}
