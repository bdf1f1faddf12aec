package ledger

import (
	"math/bits"

	"github.com/sulvane/sunreach/internal/base/hlc"
)

// EncodedEntry is an entry that is only copied from a page to a Selection, as each is for the index and for
// event streams. It has decoded only the fields whose encoding depends on earlier entries, and aliases the page.
type EncodedEntry struct {
	Sequence, Account uint64
	version, previous uint64
	timestamp         hlc.Timestamp
	header, flags     uint8
	// fields has the rest. An external reference is at fields[referenceStart:referenceEnd], in the page's encoding.
	referenceStart, referenceEnd               uint16
	fields, reason, service, externalReference []byte
}

// readEncodedEntry is readEntry for an EncodedEntry.
func (d *pageDecoder) readEncodedEntry(entry *EncodedEntry) bool {
	if d.decoder.Len() == 0 {
		return false
	}
	entry.header, entry.flags, entry.previous = d.readContext()
	entry.Sequence, entry.Account, entry.version, entry.timestamp = d.sequence, d.account, d.version, d.timestamp
	entry.reason, entry.service = d.reason, d.service
	start := d.decoder
	entry.externalReference, entry.referenceStart, entry.referenceEnd = d.skipFields(entry.header, entry.flags)
	entry.fields = start.ReadFixed(start.Len() - d.decoder.Len())
	return d.decoder.Err() == nil
}

// skipFields skips what follows an entry's texts, and returns its external reference with that field's offsets from the start.
func (d *pageDecoder) skipFields(header, flags uint8) (externalReference []byte, referenceStart, referenceEnd uint16) {
	// A counterparty's region is below 128, so it is a valid uvarint too.
	const requiredFieldCount = 3
	decoder := &d.decoder
	fieldCount := 2*bits.OnesCount8(flags&(flagCounterparty|flagSerial|flagReference)) + bits.OnesCount8(flags&flagCorrects)
	if header&headerExternalReference != 0 {
		length := decoder.Len()
		decoder.SkipUvarints(fieldCount)
		referenceStart = uint16(length - decoder.Len())
		externalReference = d.readText()
		referenceEnd, fieldCount = uint16(length-decoder.Len()), 0
	}
	if decoder.SkipUvarints(fieldCount + requiredFieldCount); Kind(header & kindMask).hasDetails() {
		decoder.ReadBytes()
	}
	return externalReference, referenceStart, referenceEnd
}

// appendEncodedEntry is appendEntry for an EncodedEntry.
func (e *pageEncoder) appendEncodedEntry(entry *EncodedEntry) {
	const contextFlags = flagTimestamp | flagPlayer | flagTexts
	data, flags := e.appendPosition(append(e.data, entry.header, 0), entry.timestamp, entry.Account, entry.version, entry.previous)
	if !e.hasTexts(entry.reason, entry.service) {
		data, flags = e.appendTexts(data, entry.reason, entry.service), flags|flagTexts
	}
	if data[len(e.data)+1] = flags | entry.flags&^contextFlags; entry.referenceEnd != 0 {
		data, _ = e.appendText(append(data, entry.fields[:entry.referenceStart]...), entry.externalReference)
	}
	e.data = append(data, entry.fields[entry.referenceEnd:]...)
	e.sequence++
}
