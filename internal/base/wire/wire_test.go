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
