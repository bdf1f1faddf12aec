package jsonoutput

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol/protocoltest"
)

var referenceOptions = protojson.MarshalOptions{UseProtoNames: true}

// requireReferenceJSON compares the JSON of encoded with what protojson prints after decoding it into message.
func requireReferenceJSON(t *testing.T, message proto.Message, encoded []byte) {
	t.Helper()
	if err := proto.Unmarshal(encoded, message); err != nil {
		t.Fatal(err)
	}
	actual, err := Append(nil, message.ProtoReflect().Descriptor(), encoded)
	expected := []byte(referenceOptions.Format(message))
	var actualValue, expectedValue any
	if err != nil || json.Unmarshal(actual, &actualValue) != nil || json.Unmarshal(expected, &expectedValue) != nil || !reflect.DeepEqual(actualValue, expectedValue) {
		t.Fatalf("%T has the JSON %s and err=%v, expected %s", message, actual, err, expected)
	}
}

func TestEveryMessageHasTheJSONOfProtojson(t *testing.T) {
	t.Parallel()
	for _, messageType := range protocoltest.ListMessageTypes() {
		random := rand.New(rand.NewPCG(1, 2))
		for range 30 {
			message := protocoltest.DrawMessage(random, messageType, 0.7)
			requireReferenceJSON(t, messageType.New().Interface(), grpccodec.AppendMessage(nil, message.(grpccodec.Message)))
		}
	}
}

// A node appends rows, a batch's elements and changed fields to encoded messages.
func TestFieldsMayBeSplitAndRepeated(t *testing.T) {
	t.Parallel()
	first := &sunreachv1.Listing{ListingId: 1, Seller: "europe:1", Item: &sunreachv1.Amount{Asset: "gold"}, History: []*sunreachv1.ListingEvent{{Kind: "bid"}}}
	second := &sunreachv1.Listing{ListingId: 2, Unreachable: true, Item: &sunreachv1.Amount{Quantity: 3}, History: []*sunreachv1.ListingEvent{{Kind: "sold"}}}
	const zeroSeller, unknownField = "\x22\x00", "\xf8\x7f\x01"
	requireReferenceJSON(t, new(sunreachv1.Listing), append(grpccodec.AppendMessage(grpccodec.AppendMessage(nil, first), second), zeroSeller+unknownField...))
	var batch []byte
	for id := range uint64(40) {
		batch = grpccodec.AppendElementMessage(batch, grpccodec.KindWrite, id, &sunreachv1.WriteResponse{Version: id})
		batch = grpccodec.AppendElementMessage(batch, grpccodec.KindRead, id, &sunreachv1.ReadResponse{Relayed: id%2 == 0})
	}
	requireReferenceJSON(t, new(sunreachv1.BatchResponse), grpccodec.AppendMessage(batch, &sunreachv1.BatchResponse{ReadIds: []uint64{7, 8}}))
}

func TestInvalidInput(t *testing.T) {
	t.Parallel()
	descriptor := new(sunreachv1.Amount).ProtoReflect().Descriptor()
	if text, err := Append(nil, descriptor, []byte("\x0a\x05go")); err == nil {
		t.Errorf("a truncated field has the JSON %s, expected an error", text)
	}
	if text, err := Append(nil, descriptor, []byte("\x0a\x02g\xff")); err != nil || string(text) != "{\"asset\":\"g\ufffd\"}" {
		t.Errorf("invalid UTF-8 has the JSON %q and err=%v, expected U+FFFD", text, err)
	}
}

func BenchmarkListingPage(b *testing.B) {
	page := new(sunreachv1.ListingPage)
	for id := range uint64(20) {
		page.Listings = append(page.Listings, &sunreachv1.Listing{
			ListingId: 1<<56 + id, Version: 1, State: sunreachv1.ListingState_LISTING_STATE_OPEN, Seller: "europe:123456",
			Item: &sunreachv1.Amount{Asset: "worn_iron_helmet", Quantity: 5}, Currency: "gold", UnitPrice: 250, ClosesAt: 1 << 50,
		})
	}
	encoded := grpccodec.AppendMessage(nil, page)
	b.Run("converted", func(b *testing.B) {
		for text := []byte(nil); b.Loop(); {
			text, _ = Append(text[:0], page.ProtoReflect().Descriptor(), encoded)
		}
	})
	b.Run("protojson", func(b *testing.B) {
		for text := []byte(nil); b.Loop(); {
			decoded := new(sunreachv1.ListingPage)
			_ = decoded.UnmarshalVT(encoded)
			text, _ = referenceOptions.MarshalAppend(text[:0], decoded)
		}
	})
}
