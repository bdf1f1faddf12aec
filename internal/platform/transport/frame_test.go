package transport

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func FuzzReadConnection(f *testing.F) {
	transport := &Transport{config: Config{Node: 1}, epoch: 7}
	var valid bytes.Buffer
	if err := transport.writeHello(&valid, 1, ClassLive, stripeAddress{}); err != nil {
		f.Fatal(err)
	}
	f.Add(append(valid.Bytes(), 2, 0, 0, 0, 'h', 'i', 255, 255, 255, 255, 254, 255, 255, 255))
	f.Fuzz(func(t *testing.T, data []byte) {
		source := bytes.NewReader(data)
		message, err := readHello(source)
		if err != nil || transport.validateHello(message) != nil {
			return
		}
		var encoded bytes.Buffer
		if err := binary.Write(&encoded, binary.LittleEndian, message); err != nil {
			t.Fatal(err)
		}
		frames := frameReader{source: source}
		for frame, err := frames.readFrame(); err == nil; frame, err = frames.readFrame() {
			for keepalive := []byte{255, 255, 255, 255}; bytes.HasPrefix(data[encoded.Len():], keepalive); {
				encoded.Write(keepalive)
			}
			encoded.Write(binary.LittleEndian.AppendUint32(nil, uint32(len(frame))))
			encoded.Write(frame)
		}
		if message.Class > classStream || !bytes.HasPrefix(data, encoded.Bytes()) {
			t.Fatalf("decoded %x from %x", encoded.Bytes(), data)
		}
	})
}
