package server_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

func startAtVersion(t *testing.T, version format.Version, options servertest.Options) *servertest.World {
	t.Helper()
	world := servertest.Start(t, options)
	earlier := *world.Nodes[0].GetWorld()
	earlier.ClusterVersion = version
	if err := world.Nodes[0].UpdateWorld(&earlier); err != nil {
		t.Fatalf("set cluster_version=%d: %v", version, err)
	}
	return world
}

func TestBuyIsDatedOnlyByAConfirmedTime(t *testing.T) {
	for _, test := range []struct {
		version                          format.Version
		isTimeConfirmed, mayLag, isDated bool
	}{{format.Latest, false, false, false}, {format.Latest, true, false, true}, {format.Latest, true, true, true}, {format.Version4, true, true, false}} {
		world := startAtVersion(t, test.version, servertest.Options{
			NodeCount: 1,
			Configure: func(config *server.Config) {
				config.Verifier.IsTimeConfirmed = func() bool { return test.isTimeConfirmed }
				config.MayCellTimeLag = func() bool { return test.mayLag }
			},
			Script: func(node topology.NodeID, call *rpc.Call) bool {
				if call.Query.GetGetRequestStatus() != nil {
					call.Response = &sunreachv1.ReadResponse{}
					return true
				}
				var buy command.Command
				if err := buy.Decode(call.Command); err != nil || buy.ReceivedAt == 0 || !test.isDated || buy.IsDatedByOtherCell != test.mayLag {
					t.Errorf("received_at=%d with %+v, error = %v", buy.ReceivedAt, test, err)
				}
				return servertest.AnswerOK(node, call)
			},
		})
		request := &sunreachv1.WriteRequest{Player: "europe:1", IdempotencyKey: "buy", Operation: &sunreachv1.WriteRequest_BuyDrop{BuyDrop: &sunreachv1.BuyDrop{DropId: 1}}}
		response, err := sunreachv1.NewEconomyServiceClient(dial(t, world)).Write(withToken(t, world.Token), request)
		if !test.isTimeConfirmed {
			// Without an upper bound of the time, the token may have expired.
			if status.Code(err) != codes.Unavailable {
				t.Errorf("response = %v, error = %v with %+v; expected code=Unavailable", response, err, test)
			}
			continue
		}
		expectedOutcome, expectedCode := sunreachv1.Outcome_OUTCOME_REFUSED, "unavailable"
		if test.isDated {
			expectedOutcome, expectedCode = sunreachv1.Outcome_OUTCOME_OK, ""
		}
		if response.GetOutcome() != expectedOutcome || response.GetError().GetCode() != expectedCode {
			t.Errorf("response = %v, error = %v with %+v; expected %v", response, err, test, expectedOutcome)
		}
	}
}

func TestRetryOfRecordedBuyNeedsNoDate(t *testing.T) {
	checkRetryOfRecordedBuy(t, format.Version4)
	checkRetryOfRecordedBuy(t, format.Latest)
}

func checkRetryOfRecordedBuy(t *testing.T, version format.Version) {
	world := startAtVersion(t, version, servertest.Options{
		NodeCount: 1,
		Configure: func(config *server.Config) { config.MayCellTimeLag = func() bool { return true } },
		Script: func(node topology.NodeID, call *rpc.Call) bool {
			if call.Query.GetGetRequestStatus() != nil {
				call.Response = &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_RequestStatus{RequestStatus: &sunreachv1.WriteResponse{}}}
				return true
			}
			return servertest.AnswerOK(node, call)
		},
	})
	request := &sunreachv1.WriteRequest{Player: "europe:1", IdempotencyKey: "buy", Operation: &sunreachv1.WriteRequest_BuyDrop{BuyDrop: &sunreachv1.BuyDrop{DropId: 1}}}
	response, err := sunreachv1.NewEconomyServiceClient(dial(t, world)).Write(withToken(t, world.Token), request)
	if response.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
		t.Errorf("response = %v, error = %v; expected the recorded result", response, err)
	}
}

// The scripted shard has a player token's successful buy of recordedDropID under the key.
func TestServiceRetryOfPlayerBuyNeedsNoDate(t *testing.T) {
	checkServiceRetryOfPlayerBuy(t, format.Version4)
	checkServiceRetryOfPlayerBuy(t, format.Latest)
}

func checkServiceRetryOfPlayerBuy(t *testing.T, version format.Version) {
	const recordedDropID, otherDropID = 1, 2
	world := startAtVersion(t, version, servertest.Options{
		NodeCount: 1,
		Configure: func(config *server.Config) { config.MayCellTimeLag = func() bool { return true } },
		Script: func(node topology.NodeID, call *rpc.Call) bool {
			query := call.Query.GetGetRequestStatus()
			if query == nil {
				var buy command.Command
				if err := buy.Decode(call.Command); err != nil {
					t.Errorf("Decode: %v", err)
				}
				if buy.Target != recordedDropID && buy.NotAfter == 1 {
					call.Result = command.NewResult(command.CodeUnavailable)
					return true
				}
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
	if outcome := sendBuy(otherDropID); (outcome == sunreachv1.Outcome_OUTCOME_REFUSED) != (version == format.Version4) {
		t.Errorf("a buy of drop_id=%d, which is not a retry, has outcome=%v with cluster_version=%d; expected a refusal only of an undated one", otherDropID, outcome, version)
	}
	if outcome := sendBuy(recordedDropID); outcome != sunreachv1.Outcome_OUTCOME_OK {
		t.Errorf("the retry has outcome=%v; expected the recorded result", outcome)
	}
}

func TestResponsesHaveTheTimeOfTheCellOnlyIfItCanDateKeys(t *testing.T) {
	for _, test := range []struct {
		width                    time.Duration
		isTimeConfirmed, hasTime bool
	}{{0, false, false}, {0, true, true}, {time.Second, true, true}, {10 * time.Minute, true, false}} {
		world := servertest.Start(t, servertest.Options{
			NodeCount: 1,
			Configure: func(config *server.Config) {
				config.Verifier.IsTimeConfirmed = func() bool { return test.isTimeConfirmed }
				config.Verifier.GetLatestTime = func() time.Time { return time.Now().Add(test.width) }
			},
		})
		world.Nodes[0].CellTimeLead.Store(int64(-24 * time.Hour))
		var header metadata.MD
		if _, err := sunreachv1.NewEconomyServiceClient(dial(t, world)).GetRoutes(withToken(t, world.Token), &sunreachv1.GetRoutesRequest{}, grpc.Header(&header)); err != nil {
			t.Fatalf("GetRoutes: %v", err)
		}
		microseconds, err := strconv.ParseInt(strings.Join(header.Get(grpccodec.CellTimeHeader), ","), 10, 64)
		if (err == nil) != test.hasTime || test.hasTime && time.Since(time.UnixMicro(microseconds)).Round(24*time.Hour) != 24*time.Hour {
			t.Errorf("header=%v with %+v", header, test)
		}
		if date := sendHTTP(t, world, "/v1/routes", "").header.Get("Date"); (date != "") != test.hasTime {
			t.Errorf("Date=%q with %+v", date, test)
		}
	}
}
