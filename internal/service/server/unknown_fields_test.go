package server_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

func TestRequestWithAFieldOfALaterReleaseIsRejected(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: servertest.AnswerOK})
	economy, ctx, stream := sunreachv1.NewEconomyServiceClient(dial(t, world)), withToken(t, world.Token), openBatch(t, world)
	addLaterField := func(message proto.Message) {
		message.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 199, protowire.VarintType), 1))
	}
	for index, messageName := range []string{"WriteRequest", "Exchange", "Amount"} {
		exchange := &sunreachv1.Exchange{Reason: "craft", Sink: []*sunreachv1.Amount{{Asset: "gold", Quantity: 1}}}
		request := &sunreachv1.WriteRequest{Player: namedPlayer, IdempotencyKey: "key", Operation: &sunreachv1.WriteRequest_Exchange{Exchange: exchange}}
		addLaterField([]proto.Message{request, exchange, exchange.GetSink()[0]}[index])
		unary, err := economy.Write(ctx, request)
		requireSuccess(t, err)
		requireSuccess(t, stream.Send(&sunreachv1.BatchRequest{WriteIds: []uint64{uint64(index)}, Writes: []*sunreachv1.WriteRequest{request}}))
		var batch *sunreachv1.BatchResponse
		for len(batch.GetWrites()) == 0 {
			batch, err = stream.Recv()
			requireSuccess(t, err)
		}
		for _, response := range []*sunreachv1.WriteResponse{unary, batch.GetWrites()[0]} {
			if failure := response.GetError(); failure.GetCode() != "invalid_argument" || !strings.Contains(failure.GetMessage(), messageName+" has field_number=199") {
				t.Errorf("response=%v, expected invalid_argument for the field of %s", response, messageName)
			}
		}
	}
	request := &sunreachv1.IssuePlayerTokenRequest{Player: namedPlayer}
	addLaterField(request)
	if _, err := economy.IssuePlayerToken(ctx, request); err == nil || !strings.Contains(err.Error(), "field_number=199") {
		t.Errorf("IssuePlayerToken: error=%v, expected one that names the field", err)
	}
}
