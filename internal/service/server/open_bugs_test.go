package server_test

import (
	"fmt"
	"testing"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/shard"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

// The scripted shard has a player token's successful buy of recordedDropID under the key.
func TestServiceRetryOfPlayerBuyNeedsNoDate(t *testing.T) {
	const recordedDropID, otherDropID = 1, 2
	world := servertest.Start(t, servertest.Options{
		NodeCount: 1,
		Configure: func(config *server.Config) { config.MayCellTimeLag = func() bool { return true } },
		Script: func(node topology.NodeID, call *shard.Call) bool {
			query := call.Query.GetGetRequestStatus()
			if query == nil {
				return servertest.AnswerOK(node, call)
			}
			if call.Response = (&sunreachv1.ReadResponse{}); query.GetIncludePlayerWrites() {
				call.Response.Result = &sunreachv1.ReadResponse_RequestStatus{RequestStatus: &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK}}
			}
			return true
		},
	})
	client := sunreachv1.NewEconomyServiceClient(dial(t, world))
	sendBuy := func(dropID uint64) sunreachv1.Outcome {
		request := &sunreachv1.WriteRequest{Player: "europe:1", IdempotencyKey: "buy", Operation: &sunreachv1.WriteRequest_BuyDrop{BuyDrop: &sunreachv1.BuyDrop{DropId: dropID}}}
		response, err := client.Write(withToken(t, world.Token), request)
		if err != nil {
			t.Fatalf("buy of drop_id=%d: %v", dropID, err)
		}
		return response.GetOutcome()
	}
	if outcome := sendBuy(otherDropID); outcome != sunreachv1.Outcome_OUTCOME_REFUSED {
		t.Errorf("an undated buy of drop_id=%d, which is not a retry, has outcome=%v; expected a refusal", otherDropID, outcome)
	}
	var failure error
	if outcome := sendBuy(recordedDropID); outcome != sunreachv1.Outcome_OUTCOME_OK {
		failure = fmt.Errorf("the retry has outcome=%v; expected the recorded result", outcome)
	}
	expectedfailure.Require(t, "service-retry-of-buy-refused", failure)
}
