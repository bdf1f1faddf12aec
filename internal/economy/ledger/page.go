package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// A page is a format version, the first sequence number, and entries. An entry
// omits what it shares with the one before it, and refers to a reason or
// service that the page already has by index. A page decodes on its own.
const (
	pageFormatVersion = 1
	maxDictionarySize = 64
	holdingShift      = 6
	// An entry's first byte has its kind, headerExternalReference and its holding.
	headerExternalReference = 1 << 5
	kindMask                = headerExternalReference - 1
)

// An entry's flags say which optional fields follow.
const (
	flagTimestamp = 1 << iota
	flagPlayer
	flagTexts
	flagCounterparty
	flagSerial
	flagReference
	flagCorrects
	// flagOperatorReason has no field.
	flagOperatorReason
)

// pageContext is what an entry's encoding depends on.
type pageContext struct {
	// sequence is the last entry's, or one less than the page's first.
	sequence         uint64
	timestamp        hlc.Timestamp
	account, version uint64
	reason, service  []byte
	// dictionary aliases the page.
	dictionary [][]byte
}

func (c *pageContext) resetContext(firstSequence uint64) {
	*c = pageContext{sequence: firstSequence - 1, dictionary: c.dictionary[:0]}
}

func (c *pageContext) rememberText(text []byte) {
	if len(c.dictionary) < maxDictionarySize {
		c.dictionary = append(c.dictionary, text)
	}
}

// pageEncoder builds a page. It never overwrites bytes of data.
type pageEncoder struct {
	pageContext
	data []byte
}

func (e *pageEncoder) startPage(firstSequence uint64, capacityBytes int) {
	e.startPageIn(make([]byte, 0, capacityBytes), firstSequence)
}

func (e *pageEncoder) startPageIn(emptyBuffer []byte, firstSequence uint64) {
	e.resetContext(firstSequence)
	e.data = binary.AppendUvarint(append(emptyBuffer, pageFormatVersion), firstSequence)
}

// appendEntry encodes the entry with the page's next sequence number.
func (e *pageEncoder) appendEntry(entry *Entry) {
	header := byte(entry.Kind) | byte(entry.Holding)<<holdingShift
	data, flags := e.appendPosition(append(e.data, header, 0), entry.Timestamp, entry.Account, entry.Version, entry.Previous)
	if !e.hasTexts(entry.Reason, entry.Service) {
		data, flags = e.appendTexts(data, entry.Reason, entry.Service), flags|flagTexts
	}
	if entry.HasCounterparty {
		flags |= flagCounterparty
		data = binary.AppendUvarint(append(data, byte(entry.Counterparty.Region)), entry.Counterparty.Account)
	}
	if entry.Serial != 0 {
		flags |= flagSerial
		data = appendObjectID(data, entry.Serial)
	}
	if entry.Reference != 0 {
		flags |= flagReference
		data = appendObjectID(data, entry.Reference)
	}
	if entry.Corrects != 0 {
		flags |= flagCorrects
		data = binary.AppendUvarint(data, entry.Corrects)
	}
	if entry.HasOperatorReason {
		flags |= flagOperatorReason
	}
	if len(entry.ExternalReference) > 0 {
		data[len(e.data)] |= headerExternalReference
		data, _ = e.appendText(data, entry.ExternalReference)
	}
	data[len(e.data)+1] = flags
	data = binary.AppendVarint(binary.AppendUvarint(data, uint64(entry.Asset)), entry.Amount)
	if e.data = binary.AppendUvarint(data, uint64(entry.Balance)); entry.Kind.hasDetails() {
		e.data = wire.AppendBytes(e.data, entry.Details)
	}
	e.sequence++
}

// appendPosition appends the next entry's timestamp and its position in its player's history, unless they follow from the last entry's.
func (e *pageEncoder) appendPosition(data []byte, timestamp hlc.Timestamp, account, version, previous uint64) (extended []byte, flags byte) {
	if timestamp != e.timestamp {
		data, flags, e.timestamp = binary.AppendVarint(data, int64(timestamp-e.timestamp)), flagTimestamp, timestamp
	}
	if previous != e.sequence || account != e.account || version != e.version {
		data = binary.AppendUvarint(binary.AppendUvarint(data, account), version)
		data, flags, e.account, e.version = binary.AppendUvarint(data, getDistance(e.sequence+1, previous)), flags|flagPlayer, account, version
	}
	return data, flags
}

func (e *pageEncoder) hasTexts(reason, service []byte) bool {
	return bytes.Equal(reason, e.reason) && bytes.Equal(service, e.service)
}

func (e *pageEncoder) appendTexts(data, reason, service []byte) []byte {
	data, e.reason = e.appendText(data, reason)
	data, e.service = e.appendText(data, service)
	return data
}

// getDistance converts a back-pointer to its distance from sequence, and back.
// Zero, which means no entry, maps to itself.
func getDistance(sequence, pointer uint64) uint64 {
	if pointer == 0 {
		return 0
	}
	return sequence - pointer
}

func appendObjectID(data []byte, id uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(data, uint64(topology.GetObjectCreator(id))), topology.GetObjectSequence(id))
}

// appendText encodes an empty text as 0, dictionary element i as 2i+1, and any
// other text as twice its length and its bytes. It also returns the page's copy.
func (e *pageEncoder) appendText(data, text []byte) (extended, stored []byte) {
	if len(text) == 0 {
		return append(data, 0), nil
	}
	for index, known := range e.dictionary {
		if len(known) == len(text) && known[len(known)-1] == text[len(text)-1] && bytes.Equal(known, text) {
			return append(data, byte(2*index+1)), known
		}
	}
	data = append(binary.AppendUvarint(data, 2*uint64(len(text))), text...)
	stored = data[len(data)-len(text):]
	e.rememberText(stored)
	return data, stored
}

// pageDecoder reads the entries of pages. It can be reused without allocating.
type pageDecoder struct {
	pageContext
	decoder wire.Decoder
	err     error
}

// resetPage starts reading page.
func (d *pageDecoder) resetPage(page []byte) {
	d.decoder, d.err = wire.NewDecoder(page), nil
	if version := d.decoder.ReadUint8(); version != pageFormatVersion {
		d.err = fmt.Errorf("ledger page has format version %d, expected %d", version, pageFormatVersion)
		d.decoder.Fail()
	}
	d.resetContext(d.decoder.ReadUvarint())
}

// GetFirstSequence returns the sequence number of the first entry of page.
func GetFirstSequence(page []byte) uint64 {
	var decoder pageDecoder
	decoder.resetPage(page)
	return decoder.sequence + 1
}

// Err returns the reason why readEntry stopped before the end of the page, if it did.
func (d *pageDecoder) Err() error {
	if d.err != nil {
		return d.err
	}
	return d.decoder.Err()
}

// readEntry decodes the next entry. It returns false at the end of the page or on an error.
func (d *pageDecoder) readEntry(entry *Entry) bool {
	decoder := &d.decoder
	if decoder.Len() == 0 {
		return false
	}
	header, flags, previous := d.readContext()
	// A literal with fields would be built on the stack, and copying it would wait for its stores.
	*entry = Entry{}
	entry.Kind, entry.Holding, entry.HasOperatorReason = Kind(header&kindMask), Holding(header>>holdingShift), flags&flagOperatorReason != 0
	entry.Sequence, entry.Previous = d.sequence, previous
	if flags&flagCounterparty != 0 {
		entry.HasCounterparty = true
		entry.Counterparty.Region = topology.RegionID(decoder.ReadUint8())
		entry.Counterparty.Account = decoder.ReadUvarint()
	}
	if flags&flagSerial != 0 {
		entry.Serial = readObjectID(decoder)
	}
	if flags&flagReference != 0 {
		entry.Reference = readObjectID(decoder)
	}
	if flags&flagCorrects != 0 {
		entry.Corrects = decoder.ReadUvarint()
	}
	if header&headerExternalReference != 0 {
		entry.ExternalReference = d.readText()
	}
	entry.Asset, entry.Amount, entry.Balance = uint32(decoder.ReadUvarint()), decoder.ReadVarint(), int64(decoder.ReadUvarint())
	if entry.Kind.hasDetails() {
		entry.Details = decoder.ReadBytes()
	}
	entry.Timestamp, entry.Account, entry.Version = d.timestamp, d.account, d.version
	entry.Reason, entry.Service = d.reason, d.service
	return decoder.Err() == nil
}

// readContext reads the fields of the next entry that it may share with the one before.
func (d *pageDecoder) readContext() (header, flags uint8, previous uint64) {
	decoder := &d.decoder
	header, flags, previous = decoder.ReadUint8(), decoder.ReadUint8(), d.sequence
	if d.sequence++; flags&flagTimestamp != 0 {
		d.timestamp += hlc.Timestamp(decoder.ReadVarint())
	}
	if flags&flagPlayer != 0 {
		d.account, d.version = decoder.ReadUvarint(), decoder.ReadUvarint()
		previous = getDistance(d.sequence, decoder.ReadUvarint())
	}
	if flags&flagTexts != 0 {
		d.reason = d.readText()
		d.service = d.readText()
	}
	if kind := Kind(header & kindMask); kind == 0 || kind >= kindCount || previous >= d.sequence {
		decoder.Fail()
	}
	return header, flags, previous
}

// skipEntries skips entries until the next one has the given sequence or a selected
// account. It decodes only the fields that later entries may omit.
func (d *pageDecoder) skipEntries(sequence uint64, isSelected func(account uint64) bool) {
	decoder := &d.decoder
	for decoder.Len() > 0 && d.sequence+1 < sequence {
		start, timestamp := *decoder, d.timestamp
		header, flags := decoder.ReadUint8(), decoder.ReadUint8()
		if flags&flagTimestamp != 0 {
			timestamp += hlc.Timestamp(decoder.ReadVarint())
		}
		if flags&flagPlayer != 0 {
			d.account, d.version = decoder.ReadUvarint(), decoder.ReadUvarint()
			decoder.ReadUvarint()
		}
		if isSelected(d.account) {
			*decoder = start
			return
		}
		d.sequence, d.timestamp = d.sequence+1, timestamp
		if flags&flagTexts != 0 {
			d.reason = d.readText()
			d.service = d.readText()
		}
		d.skipFields(header, flags)
	}
}

func readObjectID(decoder *wire.Decoder) uint64 {
	shard := topology.ShardID(decoder.ReadUvarint())
	return topology.NewObjectID(shard, decoder.ReadUvarint())
}

func (d *pageDecoder) readText() []byte {
	code := d.decoder.ReadUvarint()
	switch {
	case code == 0:
		return nil
	case code%2 == 0:
		text := d.decoder.ReadFixed(int(code / 2))
		d.rememberText(text)
		return text
	case code/2 < uint64(len(d.dictionary)):
		return d.dictionary[code/2]
	}
	d.decoder.Fail()
	return nil
}

// VisitPage calls visit for each entry of page. The entry is reused.
func VisitPage(page []byte, visit func(*Entry)) error {
	var decoder pageDecoder
	var entry Entry
	for decoder.resetPage(page); decoder.readEntry(&entry); {
		visit(&entry)
	}
	return decoder.Err()
}
