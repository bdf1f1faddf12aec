package outbox

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"github.com/sulvane/sunreach/internal/base/wire"
)

func TestReadNeverSkipsAMessageThatDoesNotFit(t *testing.T) {
	// Each large message ends a page, and the next page starts with one that would fit.
	source := New(0)
	var messages [][]byte
	for index, sizeBytes := range []int{1, 245, 5, 497, 5, 1} {
		messages = append(messages, bytes.Repeat([]byte{byte(index)}, sizeBytes))
		source.Append(1, LaneMarket, messages[index])
	}
	for maxBytes := range 1000 {
		index := 0
		for message := range source.Read(1, LaneMarket, 1, maxBytes).Messages() {
			if !bytes.Equal(message, messages[index]) {
				t.Fatalf("with maxBytes=%d, the message at index=%d is that of index=%d", maxBytes, index, message[0])
			}
			index++
		}
	}
}

func TestBatchWithAFieldOutOfRangeIsMalformed(t *testing.T) {
	// The fields are the source, destination, lane, first sequence and count.
	for name, fields := range map[string][5]uint64{
		"":               {math.MaxUint16, math.MaxUint16, uint64(LaneCount - 1), math.MaxInt64, 1},
		"source":         {math.MaxUint16 + 1, 0, 0, 1, 1},
		"destination":    {0, math.MaxUint16 + 1, 0, 1, 1},
		"lane":           {0, 0, uint64(LaneCount), 1, 1},
		"zero sequence":  {0, 0, 0, 0, 1},
		"large sequence": {0, 0, 0, math.MaxInt64 + 1, 1},
		"low count":      {0, 0, 0, 1, 0},
		"high count":     {0, 0, 0, 1, 2},
	} {
		var encoded []byte
		for _, field := range fields {
			encoded = binary.AppendUvarint(encoded, field)
		}
		decoder := wire.NewDecoder(wire.AppendBytes(encoded, wire.AppendBytes(nil, "message")))
		if new(Batch).Decode(&decoder); (decoder.Err() == nil) != (name == "") {
			t.Errorf("a batch with invalid field %q gives error %v", name, decoder.Err())
		}
	}
}
