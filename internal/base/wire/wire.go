// Package wire has the primitives of Sunreach's compact binary formats.
// Encoders append with encoding/binary; a Decoder reads the same fields back.
package wire

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// ErrMalformed means that the input is truncated or has an invalid field.
var ErrMalformed = errors.New("malformed binary encoding")

// AppendBytes appends value with a uvarint length prefix.
func AppendBytes[T []byte | string](buffer []byte, value T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// Decoder reads fields from a byte slice. After the first failure every read
// returns a zero value, so callers check Err once, after the last field.
type Decoder struct {
	data []byte
	// offset advances instead of data, so that a read stores no pointer.
	offset    int
	hasFailed bool
}

// NewDecoder returns a Decoder that reads data.
func NewDecoder(data []byte) Decoder { return Decoder{data: data} }

// Err returns ErrMalformed if any read has failed.
func (d *Decoder) Err() error {
	if d.hasFailed {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.offset, d.hasFailed = len(d.data), true }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.data) - d.offset }

// ReadFixed reads length bytes. The result aliases the input.
func (d *Decoder) ReadFixed(length int) []byte {
	if length < 0 || length > d.Len() {
		d.Fail()
		return nil
	}
	d.offset += length
	return d.data[d.offset-length : d.offset : d.offset]
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if d.offset >= len(d.data) {
		d.Fail()
		return 0
	}
	d.offset++
	return d.data[d.offset-1]
}

// ReadBool reads a value written by AppendBool.
func (d *Decoder) ReadBool() bool { return d.ReadUint8() != 0 }

// ReadUint64 reads a little-endian 64-bit integer.
func (d *Decoder) ReadUint64() uint64 {
	if d.offset+8 > len(d.data) {
		d.Fail()
		return 0
	}
	d.offset += 8
	return binary.LittleEndian.Uint64(d.data[d.offset-8 : d.offset])
}

// ReadUvarint reads an unsigned variable-length integer.
func (d *Decoder) ReadUvarint() uint64 {
	// Indexing takes half the instructions of slicing.
	data, offset := d.data, d.offset
	if uint(offset) < uint(len(data)) && data[offset] < 0x80 {
		d.offset = offset + 1
		return uint64(data[offset])
	}
	if offset+8 <= len(data) {
		if value, length := DecodeUvarintWord(binary.LittleEndian.Uint64(data[offset : offset+8])); length <= 8 {
			d.offset += length
			return value
		}
	}
	value, length := binary.Uvarint(data[offset:])
	if length <= 0 {
		d.Fail()
		return 0
	}
	d.offset += length
	return value
}

// DecodeUvarintWord decodes the uvarint that starts a little-endian word, or returns a length of 9 if it is
// longer. The lengths of account numbers and balances are unpredictable, so it has no branch.
func DecodeUvarintWord(word uint64) (value uint64, length int) {
	stopBits := ^word & 0x8080808080808080
	word &= stopBits ^ (stopBits - 1)
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4, bits.TrailingZeros64(stopBits)>>3 + 1
}

// SkipUvarints skips count variable-length integers, signed or not, without checking their range.
func (d *Decoder) SkipUvarints(count int) {
	for count > 0 && d.Len() >= 8 {
		stopBits := ^binary.LittleEndian.Uint64(d.data[d.offset:]) & 0x8080808080808080
		// Each byte of the product is the number of integers that end at or before it.
		endCounts := (stopBits >> 7) * 0x0101010101010101
		if endCount := int(endCounts >> 56); endCount < count {
			d.offset, count = d.offset+8, count-endCount
			continue
		}
		isReached := (endCounts + uint64(0x80-count)*0x0101010101010101) & 0x8080808080808080
		d.offset += bits.TrailingZeros64(isReached)/8 + 1
		return
	}
	for range count {
		d.ReadUvarint()
	}
}

// ReadVarint reads a zigzag-encoded variable-length integer.
func (d *Decoder) ReadVarint() int64 {
	value := d.ReadUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

// ReadCount reads a uvarint count of elements that each take at least one
// byte, and fails if the input is too short for them.
func (d *Decoder) ReadCount() int {
	count := d.ReadUvarint()
	if count > uint64(d.Len()) {
		d.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes reads a value written by AppendBytes. The result aliases the input.
func (d *Decoder) ReadBytes() []byte {
	if data, offset := d.data, d.offset; uint(offset) < uint(len(data)) && data[offset] < 0x80 {
		if end := offset + 1 + int(data[offset]); end <= len(data) {
			d.offset = end
			return data[offset+1 : end : end]
		}
	}
	return d.ReadFixed(d.ReadCount())
}

// AppendOptional appends tag and value, or nothing if value is zero. Optional
// fields end a record, in a fixed order, each with a tag of its own. A record
// without them has the bytes that it had before they were defined.
func AppendOptional(buffer []byte, tag uint8, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, tag), value)
}

// ReadOptional reads a value written by AppendOptional. It returns zero, and
// reads nothing, unless the next byte is tag.
func (d *Decoder) ReadOptional(tag uint8) uint64 {
	if !d.SkipTag(tag) {
		return 0
	}
	return d.ReadUvarint()
}

// AppendOptionalBytes is AppendOptional for a byte string, which is omitted if it is empty.
func AppendOptionalBytes(buffer []byte, tag uint8, value []byte) []byte {
	if len(value) == 0 {
		return buffer
	}
	return AppendBytes(append(buffer, tag), value)
}

// ReadOptionalBytes reads a value written by AppendOptionalBytes, or returns nil. The result aliases the input.
func (d *Decoder) ReadOptionalBytes(tag uint8) []byte {
	if !d.SkipTag(tag) {
		return nil
	}
	return d.ReadBytes()
}

// SkipTag reads the next byte if it is tag, and reports whether it was.
func (d *Decoder) SkipTag(tag uint8) bool {
	if d.Len() == 0 || d.data[d.offset] != tag {
		return false
	}
	d.offset++
	return true
}

// AppendUvarints appends each of values as a uvarint.
func AppendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}
