package message

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func TestEnvelopeKeepsItsFieldsAndOmitsAnAbsentKey(t *testing.T) {
	version1Size := len((&Credit{}).append(nil))
	for envelope, expectedSizeBytes := range map[Envelope]int{
		{Version: format.Version1}:           0,
		{Version: format.Version2, Epoch: 3}: 2,
		{Version: format.Version2, Epoch: 3, Key: command.KeyID{High: 4, Low: 5}, Fingerprint: 6}: 26,
	} {
		encoded := (&Credit{Envelope: envelope}).append(nil)
		decoded := Incoming{Credit: Credit{Envelope: Envelope{Epoch: 9, Fingerprint: 9}}}
		if err := decoded.Decode(0, encoded); err != nil || decoded.Credit.Envelope != envelope {
			t.Errorf("%+v became %+v with error %v", envelope, decoded.Credit.Envelope, err)
		}
		if sizeBytes := len(encoded) - version1Size; sizeBytes != expectedSizeBytes {
			t.Errorf("%+v takes %d bytes, expected %d", envelope, sizeBytes, expectedSizeBytes)
		}
	}
}

func TestUnknownKindIsAnError(t *testing.T) {
	for _, version := range []format.Version{format.Version1, format.Version2} {
		for _, kind := range []Kind{0, KindCount} {
			encoded := (&Notice{Envelope: Envelope{Version: version}, Kind: kind}).append(nil)
			if _, err := CheckVersion(encoded); err == nil || new(Incoming).Decode(0, encoded) == nil {
				t.Errorf("a message with version=%d kind=%d was accepted", version, kind)
			}
		}
	}
}

func TestBytesOutsideTheLayoutAreAnError(t *testing.T) {
	noticeWithAmountCount := appendHead((&Envelope{}).append(nil, KindSetting), 0, topology.PlayerID{}, topology.PlayerID{}, 0)
	noticeWithAmountCount = append(appendTail(append(noticeWithAmountCount, 1), 0, 0, Arguments{}), 0)
	for name, encoded := range map[string][]byte{"trailing byte": append((&Credit{}).append(nil), 0), "notice with amounts": noticeWithAmountCount} {
		if new(Incoming).Decode(0, encoded) == nil {
			t.Errorf("%s: Decode accepted %x", name, encoded)
		}
	}
}
