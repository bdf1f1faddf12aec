package protocol

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func TestEncodedRowsEqualTheGeneratedEncoding(t *testing.T) {
	expected := &sunreachv1.Player{Available: []*sunreachv1.Amount{
		{Asset: "gold", Quantity: 1},
		{Asset: strings.Repeat("a", 130), Quantity: math.MaxInt64},
		{Asset: "sword", Quantity: 1, Serial: math.MaxUint64},
		{Asset: "sword", Quantity: 1, Serial: 128, Attributes: strings.Repeat("x", command.MaxAttributesSizeBytes)},
	}}
	var encoded []byte
	for _, row := range expected.GetAvailable() {
		encoded = AppendAvailable(encoded, row.GetAsset(), &command.Amount{Quantity: row.GetQuantity(), Serial: row.GetSerial(), Attributes: []byte(row.GetAttributes())})
	}
	if generated, err := proto.Marshal(expected); err != nil || !bytes.Equal(encoded, generated) {
		t.Errorf("encoded = %x with err=%v, expected %x", encoded, err, generated)
	}
	decoded := new(sunreachv1.Player)
	decoded.ProtoReflect().SetUnknown(encoded)
	if err := DecodeRows(decoded); err != nil || !proto.Equal(decoded, expected) {
		t.Errorf("decoded = {%v} with err=%v, expected {%v}", decoded, err, expected)
	}
}
