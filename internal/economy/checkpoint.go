package economy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/apply"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/opentime"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/economy/records"
	"github.com/sulvane/sunreach/internal/economy/settings"
)

// The tags of the header's optional fields.
const (
	headerTagEpoch = iota + 1
	headerTagTimestampLead
	headerTagUnconfirmedGap
	headerTagRestored
	headerTagHaltCause
	headerTagPrecedingVersion
	headerTagEpochClock
	headerTagSkippedIDs
	headerTagOpenClock
	headerTagAddedRegion
	headerTagResumed
	headerTagResumedEpoch
	headerTagLastDropID
)

// recordHeader is the second byte of the header's key. Modules register the
// other lowercase letters; uppercase ones belong to the outbox, the ledger and
// the idempotency table.
const recordHeader = 'm'

var headerKey = []byte{kv.SpaceState, recordHeader}

// NewGenesis returns the records of an empty shard. Its first entry sets its version.
func NewGenesis(shard topology.ShardID, layout topology.Layout, initialCatalog *catalog.Catalog) *kv.Batch {
	return buildGenesis(newState(shard), layout, initialCatalog)
}

// NewGenesisAfterRestore is NewGenesis for a region that a restored world adds. A lost world may
// have had a shard with the same ID, so this one starts an epoch with its first entry.
func NewGenesisAfterRestore(shard topology.ShardID, layout topology.Layout, initialCatalog *catalog.Catalog) *kv.Batch {
	empty := newState(shard)
	empty.isRestored = true
	return buildGenesis(empty, layout, initialCatalog)
}

func buildGenesis(empty *State, layout topology.Layout, initialCatalog *catalog.Catalog) *kv.Batch {
	batch := new(kv.Batch)
	empty.setGenesisLayout(layout)
	batch.Set(headerKey, empty.appendHeader(nil))
	batch.Set(settings.CatalogKey, initialCatalog.Append(nil))
	return batch
}

// Load builds a shard's state from its genesis and the checkpoints after it.
func Load(shard topology.ShardID, reader kv.Reader) (*State, error) {
	s := newState(shard)
	s.receipts.Registry.EvictsWhileLoading = true
	if err := s.loadRecords(reader); err != nil {
		return nil, fmt.Errorf("load shard %s: %w", shard, err)
	}
	s.receipts.Registry.FinishLoad()
	s.holdings.ResetListingActivity()
	s.listings.FinishLoad()
	s.drops.EvictDormantDrops()
	s.orders.Books.FinishLoad()
	return s, nil
}

func (s *State) loadRecords(reader kv.Reader) error {
	header, err := reader.Get(headerKey)
	if err != nil {
		return err
	}
	if err := s.loadHeader(header); err != nil {
		return err
	}
	if err := s.checkRecordTypes(reader); err != nil {
		return err
	}
	var errs [4]error
	s.messages.Outbox, errs[0] = outbox.Load(s.context.Shard, reader)
	s.inbox, errs[1] = outbox.LoadInbox(reader)
	s.context.Keys, errs[2] = idempotency.Load(reader)
	s.holdings.Ledger, errs[3] = ledger.Load(reader)
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	s.raiseVersion(s.context.Version)
	if err := s.context.Records.Load(reader); err != nil {
		return err
	}
	if s.context.Catalog == nil {
		return errors.New("the catalog record is missing")
	}
	return nil
}

func (s *State) appendHeader(buffer []byte) []byte {
	buffer = records.AppendIntegers(buffer, uint64(s.context.Version), uint64(s.context.Shard), uint64(s.context.Clock.Timestamp), s.holds.LastID)
	buffer = records.AppendIntegers(records.AppendIntegers(buffer, s.context.IDs.LastSequences[:]...), uint64(len(s.context.Layout)))
	for _, region := range s.context.Layout {
		buffer = records.AppendIntegers(wire.AppendBytes(buffer, region.Name), uint64(region.ShardCount))
	}
	buffer = records.AppendIntegers(buffer, uint64(len(s.archiveMarks)))
	for _, mark := range s.archiveMarks {
		buffer = records.AppendIntegers(buffer, uint64(mark.timestamp), mark.listingSequence, mark.tradeSequence)
	}
	buffer = wire.AppendOptional(buffer, headerTagEpoch, s.context.Epoch)
	buffer = wire.AppendOptional(buffer, headerTagTimestampLead, uint64(s.context.Clock.Timestamp-s.context.Clock.Now))
	buffer = wire.AppendOptional(buffer, headerTagUnconfirmedGap, uint64(s.context.Clock.UnconfirmedGap))
	if s.isRestored {
		buffer = wire.AppendOptional(buffer, headerTagRestored, 1)
	}
	buffer = wire.AppendOptional(buffer, headerTagHaltCause, s.haltCause)
	buffer = wire.AppendOptional(buffer, headerTagPrecedingVersion, uint64(s.precedingVersion))
	for _, skipped := range s.skippedIDs {
		buffer = records.AppendIntegers(append(buffer, headerTagSkippedIDs), skipped.first, skipped.end)
	}
	buffer = s.appendAddedRegions(s.context.OpenClock.Append(s.context.EpochClock.Append(buffer, headerTagEpochClock), headerTagOpenClock))
	if s.context.IsResumed {
		buffer = append(buffer, headerTagResumed)
	}
	buffer = wire.AppendOptional(buffer, headerTagResumedEpoch, s.context.ResumedEpoch)
	for _, id := range s.context.LastDropIDs {
		buffer = records.AppendIntegers(append(buffer, headerTagLastDropID), id)
	}
	return buffer
}

func (s *State) loadHeader(header []byte) error {
	if header == nil {
		return errors.New("the header record is missing")
	}
	decoder := wire.NewDecoder(header)
	s.context.SetVersion(format.Version(decoder.ReadUint8()))
	if err := s.context.Version.Check(); err != nil {
		return err
	}
	if shard := topology.ShardID(decoder.ReadUvarint()); shard != s.context.Shard {
		return fmt.Errorf("the records belong to shard %s", shard)
	}
	s.context.Clock.Timestamp, s.holds.LastID = hlc.Timestamp(decoder.ReadUvarint()), decoder.ReadUvarint()
	for kind := range s.context.IDs.LastSequences {
		s.context.IDs.LastSequences[kind] = decoder.ReadUvarint()
	}
	for range decoder.ReadCount() {
		region := topology.Region{Name: string(decoder.ReadBytes()), ShardCount: int(decoder.ReadUvarint())}
		if s.context.Layout = append(s.context.Layout, region); region.ShardCount < 1 || region.ShardCount > topology.MaxShardsPerRegion {
			decoder.Fail()
		}
	}
	for range decoder.ReadCount() {
		s.archiveMarks = append(s.archiveMarks, archiveMark{hlc.Timestamp(decoder.ReadUvarint()), decoder.ReadUvarint(), decoder.ReadUvarint()})
	}
	s.context.Epoch = decoder.ReadOptional(headerTagEpoch)
	s.context.Clock.Now = s.context.Clock.Timestamp - hlc.Timestamp(decoder.ReadOptional(headerTagTimestampLead))
	s.context.Clock.UnconfirmedGap = time.Duration(decoder.ReadOptional(headerTagUnconfirmedGap))
	s.isRestored, s.haltCause = decoder.ReadOptional(headerTagRestored) != 0, decoder.ReadOptional(headerTagHaltCause)
	s.precedingVersion = format.Version(decoder.ReadOptional(headerTagPrecedingVersion))
	for decoder.SkipTag(headerTagSkippedIDs) {
		s.skippedIDs = append(s.skippedIDs, idRange{decoder.ReadUvarint(), decoder.ReadUvarint()})
	}
	s.context.EpochClock = apply.ReadEpochClock(&decoder, headerTagEpochClock)
	s.context.OpenClock = opentime.ReadClock(&decoder, headerTagOpenClock)
	s.readAddedRegions(&decoder)
	s.context.IsResumed, s.context.ResumedEpoch = decoder.SkipTag(headerTagResumed), decoder.ReadOptional(headerTagResumedEpoch)
	for decoder.SkipTag(headerTagLastDropID) {
		s.context.LastDropIDs = append(s.context.LastDropIDs, decoder.ReadUvarint())
	}
	if decoder.Err() != nil || decoder.Len() != 0 || len(s.context.Layout) > topology.MaxRegionCount || !s.context.Layout.HasShard(s.context.Shard) {
		return fmt.Errorf("header record: %w", wire.ErrMalformed)
	}
	s.context.Shards = s.context.Layout.GetShardMap()
	return nil
}

// GetUnwrittenBytes estimates the memory that the changes since the last BeginCheckpoint need until they are stored. A small command
// can add megabytes. Idempotency keys are left out, because the log's size bounds theirs. The value may differ between replicas.
func (s *State) GetUnwrittenBytes() int {
	return s.holdings.Ledger.GetUnwrittenBytes() + s.context.Records.GetUnwrittenBytes() + s.messages.Outbox.GetUnwrittenBytes()
}

// BeginCheckpoint starts a checkpoint of the current state. The previous one must be finished.
func (s *State) BeginCheckpoint() {
	batch := s.context.Records.BeginCheckpoint()
	s.drops.EvictDormantDrops()
	s.receipts.Registry.BeginCheckpoint()
	batch.Set(headerKey, s.appendHeader(nil))
	s.inbox.WriteCheckpoint(batch)
	s.messages.Outbox.BeginCheckpoint(batch)
	s.context.Keys.BeginCheckpoint(batch)
	s.holdings.Ledger.BeginCheckpoint(batch)
}

// ContinueCheckpoint does a bounded amount of work, and may alternate with
// Apply. It returns nil until the batch has every change from the previous
// checkpoint up to BeginCheckpoint.
func (s *State) ContinueCheckpoint() *kv.Batch {
	batch := s.context.Records.WriteDirtyRows(&s.context.PrefetchQueue)
	if batch == nil || !s.settings.ContinueCheckpoint() || !s.messages.Outbox.ContinueCheckpoint() || !s.context.Keys.ContinueCheckpoint() || !s.holdings.Ledger.ContinueCheckpoint() {
		return nil
	}
	return batch
}

// FinishCheckpoint says that the batch is readable in the store, so that what
// was kept in memory only for reads can be released.
func (s *State) FinishCheckpoint() {
	s.context.Records.FinishCheckpoint()
	s.receipts.Registry.FinishCheckpoint()
	s.context.Keys.FinishCheckpoint()
	s.holdings.Ledger.FinishCheckpoint()
}

// TakeCheckpoint is a whole checkpoint in one call, for a state that serves nothing. The caller stores the batch before it reads the state's history.
func (s *State) TakeCheckpoint() (batch *kv.Batch) {
	s.BeginCheckpoint()
	defer s.FinishCheckpoint()
	for batch == nil {
		batch = s.ContinueCheckpoint()
	}
	return batch
}

// HashRecord returns one record's term of a sum of hashes.
func HashRecord(key, value []byte) uint64 { return records.HashRecord(key, value) }

// GetHash returns a hash of the whole replicated state. It is equal on replicas
// that have applied the same entries, whenever they checkpointed or loaded.
// It takes time proportional to the state.
func (s *State) GetHash() uint64 {
	sum := s.context.Records.GetEvictedHash()
	addRecord := func(key, value []byte) { sum += HashRecord(key, value) }
	addRecord(headerKey, records.AppendIntegers(s.appendHeader(nil), s.context.Keys.GetHash(), s.holdings.Ledger.GetHash()))
	s.context.Records.VisitRecords(addRecord)
	for channel := range s.inbox.Channels() {
		value := records.AppendIntegers(nil, uint64(channel.Source), uint64(channel.Lane), channel.HighWaterMark)
		addRecord([]byte("inbox"), wire.AppendOptional(value, 0, s.inbox.GetPosition(channel.Source, channel.Lane).Checksum))
	}
	for channel := range s.messages.Outbox.Channels() {
		key := records.AppendIntegers(nil, uint64(channel.Destination), uint64(channel.Lane), channel.Acknowledged, channel.Last)
		acknowledged := s.messages.Outbox.Seek(channel.Destination, channel.Lane, outbox.Position{}, 0)
		addRecord([]byte("outbox"), wire.AppendOptional(key, 0, acknowledged.Checksum))
		for sequence, encoded := range s.messages.Outbox.Messages(channel.Destination, channel.Lane) {
			addRecord(binary.AppendUvarint(key, sequence), encoded)
		}
	}
	return sum
}
