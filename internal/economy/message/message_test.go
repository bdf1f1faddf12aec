package message

import (
	"bytes"
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func (m *Incoming) append(buffer []byte) []byte {
	switch m.Kind {
	case KindCredit:
		return m.Credit.append(buffer)
	case KindRequest:
		return m.Request.append(buffer)
	case KindSettlement:
		return m.Settlement.append(buffer)
	}
	return m.Notice.append(buffer)
}

func FuzzDecodeMessage(f *testing.F) {
	amounts := []command.Amount{{Asset: 1, Quantity: 2}, {Asset: 3, Quantity: 1, Serial: 4, Attributes: []byte("keen")}}
	for kind := KindCredit; kind < KindCount; kind++ {
		envelope := Envelope{Version: format.Version1 + format.Version(kind%2), Epoch: 9, Key: command.KeyID{Low: uint64(kind % 3)}}
		seed := Incoming{
			Kind:       kind,
			Credit:     Credit{Envelope: envelope, TradeID: 5, Amounts: amounts},
			Request:    Request{Envelope: envelope, Target: 5, Amounts: amounts, HoldID: 6, Arguments: Arguments{1, -7, []byte{9}}, Setting: []byte{8}},
			Settlement: Settlement{Envelope: envelope, HoldID: 6, Result: command.Succeeded, Refund: amounts, Goods: amounts, BidFloor: 2, Setting: []byte{8}},
			Notice:     Notice{Envelope: envelope, Kind: kind, Target: 5, HoldID: 6, Arguments: Arguments{Unsigned: 1, Signed: -7}, Payload: []byte{8}},
		}
		if err := new(Incoming).Decode(0, seed.append(nil)); err != nil {
			f.Fatalf("kind=%d: %v", kind, err)
		}
		f.Add(seed.append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Incoming
		if first.Decode(0, data) != nil {
			return
		}
		encoded := first.append(nil)
		if err := second.Decode(0, encoded); err != nil || !bytes.Equal(second.append(nil), encoded) {
			t.Errorf("%+v became %+v in a round trip: err=%v", first, second, err)
		}
	})
}
