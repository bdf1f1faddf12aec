package economy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/idempotency"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// checkpointStepRowCount bounds one ContinueCheckpoint to about 0.3 ms.
const checkpointStepRowCount = 512

// The tags of the header's optional fields.
const (
	headerTagEpoch = iota + 1
	headerTagTimestampLead
	headerTagUnconfirmedGap
)

// The second byte of a key. Uppercase letters belong to the outbox, the ledger
// and the idempotency table. A state record must also be in stateRecordTypes.
const (
	recordArchive = 'a'
	recordCatalog = 'c'
	recordDrop    = 'd'
	recordFacts   = 'f'
	recordHold    = 'h'
	recordItem    = 'i'
	recordListing = 'l'
	recordHeader  = 'm'
	recordPlayer  = 'p'
	recordPrice   = 'q'
	recordTrade   = 'r'
	recordTotals  = 't'
	recordSwitch  = 'w'
)

var (
	headerKey  = []byte{kv.SpaceState, recordHeader}
	catalogKey = []byte{kv.SpaceState, recordCatalog}
	factsKey   = []byte{kv.SpaceState, recordFacts}
)

// checkpointer has the batches of the checkpoints.
type checkpointer struct {
	// next collects deletions and immutable records as they happen. Rows are
	// added once it is running, so a row that is removed and inserted again is
	// written after its deletion.
	next, running *kv.Batch
	keyBuffer     [10]byte
	valueBuffer   []byte
}

// formatKey returns a state key that is valid until the next call.
func (c *checkpointer) formatKey(recordType byte, id uint64) []byte {
	return binary.BigEndian.AppendUint64(append(c.keyBuffer[:0], kv.SpaceState, recordType), id)
}

// NewGenesis returns the records of an empty shard. Its first entry sets its version.
func NewGenesis(shard topology.ShardID, layout topology.Layout, initialCatalog *catalog.Catalog) *kv.Batch {
	batch := new(kv.Batch)
	batch.Set(headerKey, (&State{shard: shard, layout: layout, version: format.Oldest}).appendHeader(nil))
	batch.Set(catalogKey, initialCatalog.Append(nil))
	return batch
}

// Load builds a shard's state from its genesis and the checkpoints after it.
func Load(shard topology.ShardID, reader kv.Reader) (*State, error) {
	s := newState(shard)
	if err := s.loadRecords(reader); err != nil {
		return nil, fmt.Errorf("load shard %s: %w", shard, err)
	}
	return s, nil
}

func newState(shard topology.ShardID) *State {
	s := &State{
		shard: shard, switches: switchSet{}, checkpoint: checkpointer{next: new(kv.Batch)},
		drops: dropSet{byID: map[uint64]*drop{}, byListingID: map[uint64]*drop{}},
	}
	registerTable(s, &s.players, recordPlayer, s.appendPlayer, s.loadPlayer)
	s.players.prefetchValue = s.prefetchPlayerRecord
	registerTable(s, &s.items, recordItem, s.appendItem, s.loadItem)
	registerTable(s, &s.holds, recordHold, appendHold, s.loadHold)
	registerTable(s, &s.listings, recordListing, s.appendListing, s.loadListing)
	registerTable(s, &s.trades, recordTrade, s.appendTrade, s.loadTrade)
	registerTable(s, &s.totals, recordTotals, appendTotals, loadTotals)
	registerTable(s, &s.prices.rows, recordPrice, appendPriceRow, s.prices.loadRow)
	return s
}

func (s *State) loadRecords(reader kv.Reader) error {
	header, headerErr := reader.Get(headerKey)
	encodedCatalog, catalogErr := reader.Get(catalogKey)
	if err := errors.Join(headerErr, catalogErr); err != nil {
		return err
	}
	if err := s.loadHeader(header); err != nil {
		return err
	}
	if err := checkRecordTypes(reader); err != nil {
		return err
	}
	var errs [4]error
	s.outbox, errs[0] = outbox.Load(s.shard, reader)
	s.inbox, errs[1] = outbox.LoadInbox(reader)
	s.keys, errs[2] = idempotency.Load(reader)
	s.ledger, errs[3] = ledger.Load(reader)
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	for _, stored := range s.tables {
		if err := stored.loadRows(reader); err != nil {
			return err
		}
	}
	return errors.Join(
		s.installCatalog(encodedCatalog),
		scanRecords(reader, recordDrop, s.loadDrop),
		scanRecords(reader, recordFacts, s.facts.load),
		scanRecords(reader, recordSwitch, func(key []byte, decoder *wire.Decoder) { s.switches[string(key)] = readSwitchValue(decoder) }),
	)
}

func (s *State) appendHeader(buffer []byte) []byte {
	buffer = appendIntegers(buffer, uint64(s.version), uint64(s.shard), uint64(s.clock.Timestamp), s.lastHoldID)
	buffer = appendIntegers(appendIntegers(buffer, s.lastSequences[:]...), uint64(len(s.layout)))
	for _, region := range s.layout {
		buffer = appendIntegers(wire.AppendBytes(buffer, region.Name), uint64(region.ShardCount))
	}
	buffer = appendIntegers(buffer, uint64(len(s.archive.marks)))
	for _, mark := range s.archive.marks {
		buffer = appendIntegers(buffer, uint64(mark.timestamp), mark.listingSequence, mark.tradeSequence)
	}
	buffer = wire.AppendOptional(buffer, headerTagEpoch, s.epoch)
	buffer = wire.AppendOptional(buffer, headerTagTimestampLead, uint64(s.clock.Timestamp-s.clock.Now))
	return wire.AppendOptional(buffer, headerTagUnconfirmedGap, uint64(s.clock.UnconfirmedGap))
}

func (s *State) loadHeader(header []byte) error {
	if header == nil {
		return errors.New("the header record is missing")
	}
	decoder := wire.NewDecoder(header)
	s.version = format.Version(decoder.ReadUint8())
	if err := s.version.Check(); err != nil {
		return err
	}
	if shard := topology.ShardID(decoder.ReadUvarint()); shard != s.shard {
		return fmt.Errorf("the records belong to shard %s", shard)
	}
	s.clock.Timestamp, s.lastHoldID = hlc.Timestamp(decoder.ReadUvarint()), decoder.ReadUvarint()
	for kind := range s.lastSequences {
		s.lastSequences[kind] = decoder.ReadUvarint()
	}
	for range decoder.ReadCount() {
		region := topology.Region{Name: string(decoder.ReadBytes()), ShardCount: int(decoder.ReadUvarint())}
		if s.layout = append(s.layout, region); region.ShardCount < 1 || region.ShardCount > topology.MaxShardsPerRegion {
			decoder.Fail()
		}
	}
	for range decoder.ReadCount() {
		s.archive.marks = append(s.archive.marks, archiveMark{hlc.Timestamp(decoder.ReadUvarint()), decoder.ReadUvarint(), decoder.ReadUvarint()})
	}
	s.epoch = decoder.ReadOptional(headerTagEpoch)
	s.clock.Now = s.clock.Timestamp - hlc.Timestamp(decoder.ReadOptional(headerTagTimestampLead))
	s.clock.UnconfirmedGap = time.Duration(decoder.ReadOptional(headerTagUnconfirmedGap))
	if decoder.Err() != nil || decoder.Len() != 0 || len(s.layout) > topology.MaxRegionCount || !s.layout.HasShard(s.shard) {
		return fmt.Errorf("header record: %w", wire.ErrMalformed)
	}
	return nil
}

// BeginCheckpoint starts a checkpoint of the current state. The previous one must be finished.
func (s *State) BeginCheckpoint() {
	batch := s.checkpoint.next
	s.checkpoint.next, s.checkpoint.running = new(kv.Batch), batch
	s.archive.next, s.archive.running = s.archive.running, s.archive.next
	batch.Set(headerKey, s.appendHeader(nil))
	if s.facts.isDirty {
		s.facts.isDirty = false
		batch.Set(factsKey, s.facts.append(nil))
	}
	for _, dirty := range s.drops.dirty {
		dirty.isDirty = false
		batch.Set(s.checkpoint.formatKey(recordDrop, dirty.id), dirty.appendState(nil))
	}
	s.drops.dirty = s.drops.dirty[:0]
	for _, stored := range s.tables {
		stored.beginCheckpoint()
	}
	s.inbox.WriteCheckpoint(batch)
	s.outbox.BeginCheckpoint(batch)
	s.keys.BeginCheckpoint(batch)
	s.ledger.BeginCheckpoint(batch)
}

// ContinueCheckpoint does a bounded amount of work, and may alternate with
// Apply. It returns nil until the batch has every change from the previous
// checkpoint up to BeginCheckpoint.
func (s *State) ContinueCheckpoint() *kv.Batch {
	rowCount := 0
	for _, stored := range s.tables {
		for writtenCount := 1; writtenCount > 0; {
			writtenCount = stored.writeDirtyRows(&s.prefetchQueue)
			if rowCount += writtenCount; rowCount >= checkpointStepRowCount {
				return nil
			}
		}
	}
	if !s.outbox.ContinueCheckpoint() || !s.keys.ContinueCheckpoint() || !s.ledger.ContinueCheckpoint() {
		return nil
	}
	return s.checkpoint.running
}

// FinishCheckpoint says that the batch is readable in the store, so that what
// was kept in memory only for reads can be released.
func (s *State) FinishCheckpoint() {
	s.checkpoint.running = nil
	s.archive.running.reset()
	s.keys.FinishCheckpoint()
	s.ledger.FinishCheckpoint()
}

// HashRecord returns one record's term of a sum of hashes.
func HashRecord(key, value []byte) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	_, _ = digest.Write(key) // A Digest never fails.
	_, _ = digest.Write(value)
	return digest.Sum64()
}

// GetHash returns a hash of the whole replicated state. It is equal on replicas
// that have applied the same entries, whenever they checkpointed or loaded.
// It takes time proportional to the state.
func (s *State) GetHash() uint64 {
	var sum uint64
	addRecord := func(key, value []byte) { sum += HashRecord(key, value) }
	addRecord(headerKey, appendIntegers(s.appendHeader(nil), s.keys.GetHash(), s.ledger.GetHash()))
	addRecord(catalogKey, s.catalog.Append(nil))
	addRecord(factsKey, s.facts.append(nil))
	for _, stored := range s.tables {
		stored.visitRecords(addRecord)
	}
	for id, known := range s.drops.byID {
		addRecord(s.checkpoint.formatKey(recordDrop, id), known.appendState(nil))
	}
	for key, value := range s.switches {
		addRecord(formatSwitchRecordKey(key), value.append(nil))
	}
	for channel := range s.inbox.Channels() {
		addRecord([]byte("inbox"), appendIntegers(nil, uint64(channel.Source), uint64(channel.Lane), channel.HighWaterMark))
	}
	for channel := range s.outbox.Channels() {
		key := appendIntegers(nil, uint64(channel.Destination), uint64(channel.Lane), channel.Acknowledged, channel.Last)
		addRecord([]byte("outbox"), key)
		for sequence, encoded := range s.outbox.Messages(channel.Destination, channel.Lane) {
			addRecord(binary.AppendUvarint(key, sequence), encoded)
		}
	}
	return sum
}
