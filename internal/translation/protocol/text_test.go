package protocol

import (
	"testing"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
)

func TestRequestIsStoredInTheTrailAsUTF8(t *testing.T) {
	const key = "ticket\xff"
	translator := Translator{Layout: topology.Layout{{Name: "east", ShardCount: 1}}, Catalog: catalog.GetDefault(), Version: format.Latest, HasOperatorToken: true}
	request := &sunreachv1.WriteRequest{Player: "east:1", IdempotencyKey: key, Operation: &sunreachv1.WriteRequest_Sink{
		Sink: &sunreachv1.Sink{Reason: "support", Amounts: []*sunreachv1.Amount{{Asset: "sunblade", Serial: 1, Attributes: "\xc3"}}},
	}}
	translated, failure := translator.TranslateWrite(request)
	if failure != nil {
		t.Fatal(failure)
	}
	var stored sunreachv1.WriteRequest
	if err := proto.Unmarshal(translated.OperatorRequest, &stored); err != nil {
		t.Fatal(err)
	}
	if stored.GetIdempotencyKey() != `ticket\xff` || stored.GetSink().GetAmounts()[0].GetAttributes() != `\xc3` {
		t.Errorf("the stored request is %v", &stored)
	}
	if translated.Key != command.NewKeyID(translated.Player, key) || request.GetIdempotencyKey() != key {
		t.Error("the write's own key has changed")
	}
}
