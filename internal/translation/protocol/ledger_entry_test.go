package protocol

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/ledger"
)

func TestLedgerEncoderWritesEveryFieldAsMarshalDoes(t *testing.T) {
	t.Parallel()
	assets := catalog.GetDefault()
	gold := assets.FindAsset("gold")
	encoder := LedgerEncoder{Shard: topology.NewShardID(1, 2), Layout: topology.Layout{{Name: "asia", ShardCount: 1}, {Name: "europe", ShardCount: 3}}, Catalog: assets}
	entry := ledger.Entry{
		Kind: ledger.KindFilled, Holding: ledger.HoldingClaimable, HasCounterparty: true, HasOperatorReason: true, Asset: uint32(gold.ID), Account: 4, Version: 5,
		Amount: -6, Balance: 7, Serial: 8, Reference: 9, Corrects: 10, Counterparty: topology.PlayerID{Account: 11}, Service: []byte("shop"),
		ExternalReference: []byte("order-12"), Details: []byte{13, 14, 15}, Sequence: 16, Timestamp: 17,
	}
	expected := &sunreachv1.LedgerEntry{
		Id: topology.NewObjectID(encoder.Shard, 16), Timestamp: 17, Player: encoder.Layout.FormatPlayer(topology.PlayerID{Region: 1, Account: 4}), Version: 5,
		Kind: "filled", Holding: "claimable", Asset: "gold", Quantity: -6, Serial: 8, Balance: 7, Service: "shop", Counterparty: encoder.Layout.FormatPlayer(entry.Counterparty),
		ReferenceId: 9, CorrectedEntryId: topology.NewObjectID(encoder.Shard, 10), MayPrecedeStart: true, HasOperatorReason: true,
		Fill: &sunreachv1.Fill{Quantity: 13, Price: 14, RestingQuantity: 15}, ExternalReference: "order-12",
	}
	setFields := map[protoreflect.Name]bool{}
	checkEncoding := func() {
		expectedEncoding, err := proto.Marshal(&sunreachv1.LedgerBatch{Entries: []*sunreachv1.LedgerEntry{expected}})
		if encoded := encoder.AppendEntry(nil, 1, &entry, true); err != nil || !bytes.Equal(encoded, expectedEncoding) {
			t.Errorf("the encoding is %x, expected %x with error=%v", encoded, expectedEncoding, err)
		}
		for field := range expected.ProtoReflect().Range {
			setFields[field.Name()] = true
		}
	}
	// The entry's length takes one, two and three bytes.
	for _, length := range []int{0, 1, 200, 20_000} {
		expected.Reason = strings.Repeat("r", length)
		entry.Reason = []byte(expected.GetReason())
		checkEncoding()
	}
	entry.Kind, entry.Details = ledger.KindUpdated, wire.AppendBytes(wire.AppendBytes(nil, "after"), "before")
	expected.Kind, expected.Fill = "updated", nil
	expected.Item = &sunreachv1.Amount{Asset: "gold", Quantity: 1, Serial: 8, Attributes: "after"}
	expected.MintedItem = &sunreachv1.Amount{Asset: "gold", Quantity: 1, Serial: 8, Attributes: "before"}
	if checkEncoding(); len(setFields) != expected.ProtoReflect().Descriptor().Fields().Len() {
		t.Errorf("only the fields %v of LedgerEntry are checked", setFields)
	}
}
