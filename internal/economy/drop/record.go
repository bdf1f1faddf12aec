package drop

import (
	"bytes"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/opentime"
	"github.com/sulvane/sunreach/internal/economy/records"
)

// recordSet stores the drops of a registry.
type recordSet struct{ *registry }

const (
	recordDrop    = 'd'
	recordEntries = 'n'
	recordSale    = 's'
	// recordSecretSeed is used from format.Version3.
	recordSecretSeed = 'j'
)

// The tags of a drop record's optional fields.
const (
	tagHidden = 1
	// tagFirstCount and the following tags are those of listOptionalCounts.
	tagFirstCount = 16
	// appendSupersededState has the tags from 32 to 48.

	tagRoundEntryCount = 49
	tagSeed            = 50
	tagSeedInputs      = 51
	tagEntryDeadline   = 52
	tagAwaitsEntropy   = 53

	tagStopwatch     = 60
	tagConfirmations = 61
	// tagFirstScheduleTime and the following tags are those of listScheduleTimes.
	tagFirstScheduleTime = 62
	// tagReservedFrom and tagLatestOpensAt need format.Version5.
	tagReservedFrom  = 70
	tagLatestOpensAt = 71

	// tagResumedCopies also ends the payload of a message.KindBucketReport. It needs format.Version4.
	tagResumedCopies = 80
)

func (d *Drop) appendState(buffer []byte) []byte {
	buffer = d.sentHint.append(d.hint.append(d.Stock.Append(d.append(buffer))))
	if buffer = records.AppendIntegers(buffer, uint64(d.rebalanceAt)); !d.IsOfVersion1() {
		buffer = d.queue.append(records.AppendIntegers(buffer, uint64(d.activeSince)))
	}
	if d.Draw != nil {
		buffer = d.Draw.append(buffer)
	}
	buffer = appendFlag(buffer, tagHidden, d.isHidden)
	for index, count := range d.listOptionalCounts() {
		buffer = wire.AppendOptional(buffer, tagFirstCount+uint8(index), uint64(*count))
	}
	if buffer = d.appendSupersededState(buffer); d.Draw != nil {
		buffer = d.Draw.appendOptionalFields(buffer)
	}
	return appendFlag(d.appendOpenTimeState(buffer), tagResumedCopies, d.hasResumedCopies)
}

func appendFlag(buffer []byte, tag uint8, isSet bool) []byte {
	if isSet {
		return append(buffer, tag)
	}
	return buffer
}

func (s *openTimeState) listScheduleTimes() []*hlc.Timestamp {
	return []*hlc.Timestamp{&s.deferredUntil, &s.deferralLimit, &s.lateRescheduleVersion}
}

func (s *openTimeState) appendOpenTimeState(buffer []byte) []byte {
	if s.stopwatch != (opentime.Stopwatch{}) {
		buffer = s.stopwatch.Append(append(buffer, tagStopwatch))
	}
	if slices.Max(s.confirmationCounts[:]) > 0 {
		buffer = append(buffer, tagConfirmations)
		for _, count := range s.confirmationCounts {
			buffer = records.AppendIntegers(buffer, uint64(count))
		}
	}
	for index, timestamp := range s.listScheduleTimes() {
		buffer = wire.AppendOptional(buffer, tagFirstScheduleTime+uint8(index), uint64(*timestamp))
	}
	buffer = wire.AppendOptional(buffer, tagReservedFrom, uint64(s.reservedFrom))
	return wire.AppendOptional(buffer, tagLatestOpensAt, uint64(s.latestOpensAt))
}

func (s *openTimeState) readOpenTimeState(decoder *wire.Decoder) {
	if decoder.SkipTag(tagStopwatch) {
		s.stopwatch.Decode(decoder)
	}
	if decoder.SkipTag(tagConfirmations) {
		for region := range s.confirmationCounts {
			records.ReadInteger(decoder, &s.confirmationCounts[region])
		}
	}
	for index, timestamp := range s.listScheduleTimes() {
		*timestamp = hlc.Timestamp(decoder.ReadOptional(tagFirstScheduleTime + uint8(index)))
	}
	s.reservedFrom = opentime.Time(decoder.ReadOptional(tagReservedFrom))
	s.latestOpensAt = hlc.Timestamp(decoder.ReadOptional(tagLatestOpensAt))
}

func (d *Draw) appendOptionalFields(buffer []byte) []byte {
	if buffer = wire.AppendOptional(buffer, tagRoundEntryCount, d.Tally.roundEntryCount); d.hasSeed {
		buffer = append(append(buffer, tagSeed), d.seed[:]...)
	}
	if len(d.seedInputs) > 0 {
		buffer = wire.AppendBytes(append(buffer, tagSeedInputs), d.seedInputs)
	}
	return appendFlag(wire.AppendOptional(buffer, tagEntryDeadline, uint64(d.deadline)), tagAwaitsEntropy, d.awaitsEntropy)
}

func (d *Drop) listOptionalCounts() []*uint32 {
	return []*uint32{
		&d.EndedAuctionCount, &d.SoldAuctionCount, &d.PhaseChangeCount, &d.RequestCount,
		&d.upgrade.bidCount, &d.upgrade.reportedShardCount, &d.upgrade.biddingShardCount,
	}
}

// decodeDrop changes nothing, and sets no timer. It returns nil if the definition is malformed.
func (r *registry) decodeDrop(decoder *wire.Decoder) *Drop {
	definition := readDefinition(decoder, r.Layout)
	if decoder.Err() != nil {
		return nil
	}
	loaded := r.buildDrop(definition)
	loaded.Stock.Decode(decoder)
	loaded.hint, loaded.sentHint = readStockHint(decoder), readStockHint(decoder)
	records.ReadInteger(decoder, &loaded.rebalanceAt)
	if !loaded.IsOfVersion1() {
		records.ReadInteger(decoder, &loaded.activeSince)
		loaded.queue.decode(decoder)
	}
	if loaded.Draw != nil {
		r.decodeDraw(loaded, decoder)
	}
	loaded.isHidden = decoder.SkipTag(tagHidden)
	for index, count := range loaded.listOptionalCounts() {
		*count = uint32(decoder.ReadOptional(tagFirstCount + uint8(index)))
	}
	if loaded.readSupersededState(decoder); loaded.Draw != nil {
		r.finishDecodingDraw(loaded, decoder)
	}
	loaded.readOpenTimeState(decoder)
	loaded.hasResumedCopies = decoder.SkipTag(tagResumedCopies)
	return loaded
}

// LoadRecord implements records.Set.
func (s *recordSet) LoadRecord(_ []byte, decoder *wire.Decoder) {
	loaded := s.decodeDrop(decoder)
	if loaded == nil {
		return
	}
	s.indexDrop(loaded)
	s.activateDrop(loaded)
	if s.setTimer(loaded, loaded.rebalanceAt); loaded.Draw != nil {
		s.lastDrawNumber = max(s.lastDrawNumber, loaded.Draw.number)
		s.setDrawTimer(loaded, loaded.Draw.dueAt)
	}
	loaded.visitWaitlist(s.Holdings.LoadEscrow)
	s.deadlines.loadTimers(loaded)
}

// BeginCheckpoint implements records.Set.
func (s *recordSet) BeginCheckpoint(batch *kv.Batch) {
	for _, dirty := range s.dirty {
		dirty.isDirty = false
		batch.Set(s.Records.FormatKey(recordDrop, dirty.ID), dirty.appendState(nil))
	}
	s.dirty = s.dirty[:0]
}

// VisitRecords implements records.Set.
func (s *recordSet) VisitRecords(visit func(key, value []byte)) {
	for id, known := range s.byID {
		visit(s.Records.FormatKey(recordDrop, id), known.appendState(nil))
	}
	for id, known := range s.dormant {
		visit(s.Records.FormatKey(recordDrop, id), []byte(known.record))
	}
}

func (d *Draw) listStoredFields() (counts []*uint32, times []*hlc.Timestamp) {
	counts = []*uint32{&d.number, &d.EntryCount, &d.settledCount, &d.Tally.WinnerCount, &d.Tally.settledShardCount}
	for region := range d.Tally.reportCounts {
		counts = append(counts, &d.Tally.reportCounts[region])
	}
	return counts, []*hlc.Timestamp{&d.ClosesAt, &d.updatedAt, &d.outageDuration, &d.settledFrom, &d.dueAt}
}

func (d *Draw) append(buffer []byte) []byte {
	counts, times := d.listStoredFields()
	for _, count := range counts {
		buffer = records.AppendIntegers(buffer, uint64(*count))
	}
	for _, timestamp := range times {
		buffer = records.AppendIntegers(buffer, uint64(*timestamp))
	}
	buffer = wire.AppendBool(wire.AppendBool(records.AppendIntegers(buffer, uint64(d.stage), d.Tally.EntryCount), d.IsDecided), d.Tally.hasOutcome)
	return appendPlayers(appendSerials(buffer, d.serials), d.Tally.lowest)
}

func (r *registry) decodeDraw(target *Drop, decoder *wire.Decoder) {
	state := target.Draw
	counts, times := state.listStoredFields()
	for _, count := range counts {
		records.ReadInteger(decoder, count)
	}
	for _, timestamp := range times {
		records.ReadInteger(decoder, timestamp)
	}
	records.ReadInteger(decoder, &state.stage)
	state.Tally.EntryCount, state.IsDecided, state.Tally.hasOutcome = decoder.ReadUvarint(), decoder.ReadBool(), decoder.ReadBool()
	state.serials, state.Tally.lowest = readSerials(decoder), r.readTickets(target, decoder, nil)
}

// finishDecodingDraw reads the optional fields. The seed of a sealed draw follows the players whose tickets depend on it.
func (r *registry) finishDecodingDraw(target *Drop, decoder *wire.Decoder) {
	state := target.Draw
	state.Tally.roundEntryCount = decoder.ReadOptional(tagRoundEntryCount)
	if state.hasSeed = decoder.SkipTag(tagSeed); state.hasSeed {
		copy(state.seed[:], decoder.ReadFixed(len(state.seed)))
		for index, loaded := range state.Tally.lowest {
			state.Tally.lowest[index] = r.computeTicket(target, loaded.player)
		}
	}
	if decoder.SkipTag(tagSeedInputs) {
		state.seedInputs = bytes.Clone(decoder.ReadBytes())
	}
	state.deadline, state.awaitsEntropy = opentime.Time(decoder.ReadOptional(tagEntryDeadline)), decoder.SkipTag(tagAwaitsEntropy)
}
