// Package wire has the primitives of Sunreach's compact binary formats.
// Encoders append with encoding/binary; a Decoder reads the same fields back.
package wire

import (
	"encoding/binary"
	"errors"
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
	data      []byte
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
func (d *Decoder) Fail() { d.data, d.hasFailed = nil, true }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.data) }

// ReadFixed reads length bytes. The result aliases the input.
func (d *Decoder) ReadFixed(length int) []byte {
	if length < 0 || length > len(d.data) {
		d.Fail()
		return nil
	}
	value := d.data[:length:length]
	d.data = d.data[length:]
	return value
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if len(d.data) == 0 {
		d.Fail()
		return 0
	}
	value := d.data[0]
	d.data = d.data[1:]
	return value
}

// ReadBool reads a value written by AppendBool.
func (d *Decoder) ReadBool() bool { return d.ReadUint8() != 0 }

// ReadUint64 reads a little-endian 64-bit integer.
func (d *Decoder) ReadUint64() uint64 {
	if value := d.ReadFixed(8); value != nil {
		return binary.LittleEndian.Uint64(value)
	}
	return 0
}

// ReadUvarint reads an unsigned variable-length integer.
func (d *Decoder) ReadUvarint() uint64 {
	if len(d.data) > 0 && d.data[0] < 0x80 {
		return uint64(d.ReadUint8())
	}
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.Fail()
		return 0
	}
	d.data = d.data[length:]
	return value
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
	if count > uint64(len(d.data)) {
		d.Fail()
		return 0
	}
	return int(count)
}

// ReadBytes reads a value written by AppendBytes. The result aliases the input.
func (d *Decoder) ReadBytes() []byte { return d.ReadFixed(d.ReadCount()) }
