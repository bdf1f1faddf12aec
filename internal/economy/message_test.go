package economy

import (
	"bytes"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func FuzzDecodeMessage(f *testing.F) {
	amounts := []command.Amount{{Asset: 1, Quantity: 2}, {Asset: 3, Quantity: 1, Serial: 4, Attributes: []byte("keen")}}
	for kind := messageCredit; kind < messageKindCount; kind++ {
		header := envelope{version: format.Version1 + format.Version(kind%2), epoch: 9, key: command.KeyID{Low: uint64(kind % 3)}}
		f.Add((&message{envelope: header, kind: kind, target: 5, amounts: amounts, holdID: 6, value: -7, result: succeeded, goods: amounts, payload: []byte{8}}).append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second message
		if first.decode(data) != nil {
			return
		}
		encoded := first.append(nil)
		if err := second.decode(encoded); err != nil || !bytes.Equal(second.append(nil), encoded) {
			t.Errorf("%+v became %+v in a round trip: err=%v", first, second, err)
		}
	})
}
