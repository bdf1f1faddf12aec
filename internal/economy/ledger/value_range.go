package ledger

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/wire"
)

// valueRange is the range [first, end).
type valueRange[T ~int64 | ~uint64] struct{ first, end T }

// appendRanges appends the number of ranges as the optional field tag, and then their bounds.
func appendRanges[T ~int64 | ~uint64](buffer []byte, tag uint8, ranges []valueRange[T]) []byte {
	buffer = wire.AppendOptional(buffer, tag, uint64(len(ranges)))
	for _, bounds := range ranges {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(bounds.first)), uint64(bounds.end))
	}
	return buffer
}

func readRanges[T ~int64 | ~uint64](decoder *wire.Decoder, tag uint8) (ranges []valueRange[T]) {
	for count := decoder.ReadOptional(tag); count > 0 && decoder.Err() == nil; count-- {
		ranges = append(ranges, valueRange[T]{T(decoder.ReadUvarint()), T(decoder.ReadUvarint())})
	}
	return ranges
}
