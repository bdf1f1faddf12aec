package kv

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/sulvane/sunreach/internal/base/wire"
)

// Range is the keys in [Lower, Upper).
type Range struct{ Lower, Upper []byte }

// NewPrefixRange returns the keys that start with prefix.
func NewPrefixRange(prefix ...byte) Range { return Range{prefix, GetPrefixEnd(prefix)} }

// GetAlignedRange takes a key with a big-endian uint64 at offset. It returns the keys with the same prefix
// whose number has the same quotient by numberCount, which is a power of two.
func GetAlignedRange(key []byte, offset int, numberCount uint64) Range {
	prefix, number := slices.Clip(key[:offset]), binary.BigEndian.Uint64(key[offset:])
	return Range{binary.BigEndian.AppendUint64(prefix, number&^(numberCount-1)), GetPrefixEnd(binary.BigEndian.AppendUint64(prefix, number|(numberCount-1)))}
}

// AppendTo appends the encoding that ReadRange reads.
func (r Range) AppendTo(buffer []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(buffer, r.Lower), r.Upper)
}

// ReadRange returns a range that does not alias the decoder's input.
func ReadRange(decoder *wire.Decoder) Range {
	return Range{Lower: bytes.Clone(decoder.ReadBytes()), Upper: bytes.Clone(decoder.ReadBytes())}
}

// Overlaps reports whether the ranges have a key in common.
func (r Range) Overlaps(other Range) bool {
	return bytes.Compare(r.Lower, other.Upper) < 0 && bytes.Compare(other.Lower, r.Upper) < 0 && !r.isEmpty() && !other.isEmpty()
}

func (r Range) isEmpty() bool { return bytes.Compare(r.Lower, r.Upper) >= 0 }

// Ranges is a set of keys, as ascending ranges that do not overlap. No method changes its receiver.
type Ranges []Range

// Contains reports whether key is in the set.
func (r Ranges) Contains(key []byte) bool {
	return slices.ContainsFunc(r, func(part Range) bool {
		return bytes.Compare(part.Lower, key) <= 0 && bytes.Compare(key, part.Upper) < 0
	})
}

// Subtract returns the keys that are in none of removed. It retains their bounds.
func (r Ranges) Subtract(removed ...Range) Ranges {
	for _, hole := range removed {
		var remaining Ranges
		for _, part := range r {
			if part.Overlaps(hole) {
				remaining = append(remaining, Range{part.Lower, hole.Lower}, Range{hole.Upper, part.Upper})
			} else {
				remaining = append(remaining, part)
			}
		}
		r = slices.DeleteFunc(remaining, Range.isEmpty)
	}
	return r
}

// Intersect returns the keys that are also in one of others. It retains their bounds.
func (r Ranges) Intersect(others ...Range) (common Ranges) {
	for _, part := range r {
		for _, other := range others {
			if part.Overlaps(other) {
				lower, upper := slices.MaxFunc([][]byte{part.Lower, other.Lower}, bytes.Compare), slices.MinFunc([][]byte{part.Upper, other.Upper}, bytes.Compare)
				common = append(common, Range{lower, upper})
			}
		}
	}
	return common.Add()
}

// Add returns the union of the set and added. It retains their bounds.
func (r Ranges) Add(added ...Range) Ranges {
	sorted := slices.DeleteFunc(slices.Concat(r, added), Range.isEmpty)
	slices.SortFunc(sorted, func(left, right Range) int { return bytes.Compare(left.Lower, right.Lower) })
	var union Ranges
	for _, part := range sorted {
		if last := len(union) - 1; last < 0 || bytes.Compare(union[last].Upper, part.Lower) < 0 {
			union = append(union, part)
		} else if bytes.Compare(union[last].Upper, part.Upper) < 0 {
			union[last].Upper = part.Upper
		}
	}
	return union
}

// AppendTo appends the encoding that ReadRanges reads.
func (r Ranges) AppendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(r)))
	for _, part := range r {
		buffer = part.AppendTo(buffer)
	}
	return buffer
}

// ReadRanges returns a set that does not alias the decoder's input.
func ReadRanges(decoder *wire.Decoder) (ranges Ranges) {
	for range decoder.ReadCount() {
		ranges = append(ranges, ReadRange(decoder))
	}
	return ranges
}
