package wire

import (
	"encoding/binary"
	"testing"
)

func FuzzReadUvarintMatchesStandardLibrary(f *testing.F) {
	for bitCount := range 65 {
		encoded := binary.AppendUvarint(nil, 0xd6e8feb86659fd93>>bitCount)
		f.Add(encoded)
		f.Add(encoded[:len(encoded)-1])
		f.Add(append(encoded, 0xff, 0x01, 0x80, 0x7f, 0xff, 0xff, 0xff, 0xff))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, length := binary.Uvarint(data)
		decoder := NewDecoder(data)
		value := decoder.ReadUvarint()
		if value != expected || (decoder.Err() == nil) != (length > 0) || length > 0 && decoder.Len() != len(data)-length {
			t.Errorf("%x gave value=%d unread=%d err=%v, expected value=%d length=%d", data, value, decoder.Len(), decoder.Err(), expected, length)
		}
	})
}

func TestSkipUvarintsEndsWhereReadingDoes(t *testing.T) {
	const valueCount = 200
	var data []byte
	offsets := []int{0}
	for index := range valueCount {
		data = binary.AppendUvarint(data, uint64(0xd6e8feb86659fd93)>>min(index*37%97, 63))
		offsets = append(offsets, len(data))
	}
	for first := range valueCount {
		for count := range 12 {
			decoder := NewDecoder(data[offsets[first]:])
			decoder.SkipUvarints(count)
			expectedLength := len(data) - offsets[min(first+count, valueCount)]
			if decoder.Len() != expectedLength || (decoder.Err() != nil) != (first+count > valueCount) {
				t.Fatalf("first=%d count=%d left %d bytes and err=%v, expected %d", first, count, decoder.Len(), decoder.Err(), expectedLength)
			}
		}
	}
}
