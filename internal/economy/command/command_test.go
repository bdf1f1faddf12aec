package command

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// newFullCommand sets every field, of which the operation encodes its own.
func newFullCommand(operation Operation) *Command {
	return &Command{
		Operation: operation, Key: KeyID{1, 2}, Player: topology.PlayerID{Account: math.MaxUint64, Region: 3},
		Caller: []byte("zone-1"), LeaseEpoch: 4, HasExpectedVersion: true, ExpectedVersion: 5, Target: 6,
		Counterparty: topology.PlayerID{Account: 7, Region: 1},
		Debits:       []Amount{{Asset: math.MaxUint32, Quantity: 1, Serial: 8}},
		Credits:      []Amount{{Asset: 9, Quantity: math.MaxInt64}, {Asset: 10, Quantity: 2, Attributes: []byte("keen")}},
		Reason:       []byte("loot"), Currency: 11, Price: 12, Quantity: 13, DurationMilliseconds: 14, OfferVersion: 15,
		Auction:    AuctionTerms{16, 17, 30, 19, 20, 21},
		Drop:       DropTerms{22, 23, 24, 25, 2, 27, [topology.MaxRegionCount]uint32{15: 28}},
		DropAction: DropActionClose, Feature: FeatureTransfers, IsEnabled: true, Text: []byte("text"),
	}
}

func decodeCommand(t *testing.T, encoded []byte) *Command {
	t.Helper()
	decoded := new(Command)
	if err := decoded.Decode(encoded); err != nil {
		t.Fatal(err)
	}
	return decoded
}

func TestEveryOperationRoundTrips(t *testing.T) {
	for _, operation := range ListOperations() {
		encoded := newFullCommand(operation).Append(nil)
		decoded := decodeCommand(t, encoded)
		if !bytes.Equal(decoded.Append(nil), encoded) {
			t.Errorf("%s changed in a round trip: %+v", operation, decoded)
		}
		expected := Header{Key: decoded.Key, Player: decoded.Player, Operation: operation, Target: decoded.Target, FairnessKey: decoded.Player.Account}
		if operation == OperationTransfer || operation == OperationOpenTrade || operation == OperationSendMail {
			expected.Recipient = decoded.Counterparty
		}
		if operation.HasPayment() {
			expected.FairnessKey = decoded.Target
		}
		if header := Peek(encoded); header != expected {
			t.Errorf("header = %+v, expected %+v", header, expected)
		}
		for length := range encoded {
			isOptionalPartOmitted := operation == OperationClaimDeliveries && encoded[length] == tagDebits
			if decoded.Decode(encoded[:length]) == nil && !isOptionalPartOmitted {
				t.Errorf("%s truncated to %d bytes was accepted", operation, length)
			}
		}
	}
}

func TestFingerprintCoversOnlyThePayload(t *testing.T) {
	original := decodeCommand(t, newFullCommand(OperationTransfer).Append(nil)).Fingerprint
	for name, test := range map[string]struct {
		modify        func(*Command)
		isSamePayload bool
	}{
		"caller":           {func(c *Command) { c.Caller = []byte("zone-22") }, true},
		"lease epoch":      {func(c *Command) { c.LeaseEpoch++ }, true},
		"expected version": {func(c *Command) { c.ExpectedVersion++ }, false},
		"recipient":        {func(c *Command) { c.Counterparty.Region++ }, false},
		"serial":           {func(c *Command) { c.Debits[0].Serial++ }, false},
	} {
		modified := newFullCommand(OperationTransfer)
		test.modify(modified)
		if isSame := decodeCommand(t, modified.Append(nil)).Fingerprint == original; isSame != test.isSamePayload {
			t.Errorf("after a change of the %s, fingerprints are equal = %t, expected %t", name, isSame, test.isSamePayload)
		}
	}
}

// A 32-bit hash would have about 32 collisions among these payloads.
func TestDistinctPayloadsHaveDistinctFingerprints(t *testing.T) {
	const payloadCount = 1 << 19
	random, transfer := rand.New(rand.NewPCG(1, 2)), newFullCommand(OperationTransfer)
	fingerprints := make([]uint64, payloadCount)
	var encoded []byte
	var decoded Command
	for index := range fingerprints {
		transfer.Counterparty.Account, transfer.Debits[0].Quantity = random.Uint64(), int64(index)
		encoded = transfer.Append(encoded[:0])
		if err := decoded.Decode(encoded); err != nil {
			t.Fatal(err)
		}
		fingerprints[index] = decoded.Fingerprint
	}
	slices.Sort(fingerprints)
	if distinctCount := len(slices.Compact(fingerprints)); distinctCount != payloadCount {
		t.Errorf("%d payloads have %d distinct fingerprints", payloadCount, distinctCount)
	}
}

func TestKeyID(t *testing.T) {
	const uuid = "0190a1b2-c3d4-7abc-9def-0123456789ab"
	player := topology.PlayerID{Account: 1}
	id := NewKeyID(player, uuid)
	if !id.IsTimed() || id.GetTimestamp() != 0x0190a1b2c3d4*1000 || NewKeyID(player, strings.ToUpper(uuid)) != id {
		t.Errorf("id = %+v, expected the key's time in either letter case", id)
	}
	if NewKeyID(topology.PlayerID{Account: 2}, uuid) == id || NewKeyID(topology.PlayerID{Account: 1, Region: 1}, uuid) == id {
		t.Error("the keys of two players have one ID")
	}
	for _, key := range []string{"receipt-1", strings.Replace(uuid, "-7", "-4", 1), strings.Replace(uuid, "-9", "-1", 1), uuid[:35] + "z", uuid + "0"} {
		if NewKeyID(player, key).IsTimed() {
			t.Errorf("key %q is taken for a UUIDv7", key)
		}
	}
}

func TestEveryCodeHasDistinctName(t *testing.T) {
	names := map[string]bool{}
	for code := CodeOK; code < CodeCount; code++ {
		if code.String() == "" || names[code.String()] || code.Message() == "" || code.Outcome() == 0 {
			t.Errorf("code %d has name=%q outcome=%d message=%q", code, code, code.Outcome(), code.Message())
		}
		names[code.String()] = true
	}
}

func FuzzDecodeCommand(f *testing.F) {
	for _, operation := range ListOperations() {
		f.Add(newFullCommand(operation).Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		header := Peek(data)
		var decoded Command
		if decoded.Decode(data) != nil {
			return
		}
		encoded := decoded.Append(nil)
		if header.Key != decoded.Key || !bytes.Equal(decodeCommand(t, encoded).Append(nil), encoded) {
			t.Errorf("%+v changed in a round trip", decoded)
		}
	})
}

func FuzzDecodeResult(f *testing.F) {
	f.Add((&Result{Code: CodeOK}).Append(nil))
	f.Add((&Result{
		Version: 1, Timestamp: 2, Reference: math.MaxUint64, Value: math.MinInt64, Asset: 5,
		Code: CodeBidTooLow, Operation: OperationBid, Region: 15, IsFromFact: true,
	}).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Result
		decoder := wire.NewDecoder(data)
		first.Decode(&decoder)
		decoder = wire.NewDecoder(first.Append(nil))
		if second.Decode(&decoder); second != first || decoder.Err() != nil || decoder.Len() != 0 {
			t.Errorf("%+v became %+v in a round trip", first, second)
		}
	})
}
