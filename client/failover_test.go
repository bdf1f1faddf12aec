package client_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

// isolatedHistory sends only heartbeats with a missing region on the first address that is dialed, or on all.
type isolatedHistory struct {
	sunreachv1.UnimplementedHistoryServiceServer
	isRegionCut     bool
	once            sync.Once
	isolatedAddress string
	streamCount     atomic.Int64
}

func (h *isolatedHistory) StreamEvents(_ *sunreachv1.StreamEventsRequest, rpc grpc.ServerStreamingServer[sunreachv1.LedgerBatch]) error {
	h.streamCount.Add(1)
	address := metadata.ValueFromIncomingContext(rpc.Context(), ":authority")[0]
	h.once.Do(func() { h.isolatedAddress = address })
	for batch := new(sunreachv1.LedgerBatch); rpc.Send(batch) == nil; {
		select {
		case <-time.After(time.Second):
		case <-rpc.Context().Done():
			return nil
		}
		if batch = (&sunreachv1.LedgerBatch{Entries: []*sunreachv1.LedgerEntry{{Id: 1}}}); h.isRegionCut || address == h.isolatedAddress {
			batch = &sunreachv1.LedgerBatch{MissingRegions: []string{"europe"}}
		}
	}
	return nil
}

func TestStreamLeavesANodeThatMissesRegions(t *testing.T) {
	errDelivered := errors.New("an entry was delivered")
	for isRegionCut, expected := range map[bool]error{false: errDelivered, true: context.DeadlineExceeded} {
		virtualtime.RunTest(t, func(t *testing.T) {
			history := &isolatedHistory{isRegionCut: isRegionCut}
			connected := connectToMock(t, &mockNode{history: history, aliases: []*sunreachv1.NodeRoute{{NodeId: 2, GrpcAddress: "localhost:2"}}})
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			err := connected.StreamEvents(ctx, &sunreachv1.StreamEventsRequest{}, func(batch *sunreachv1.LedgerBatch) error {
				if len(batch.GetEntries()) > 0 {
					return errDelivered
				}
				return nil
			})
			if !errors.Is(err, expected) || history.streamCount.Load() > 12 {
				t.Errorf("isRegionCut=%t: error = %v after %d streams; expected %v after at most 12", isRegionCut, err, history.streamCount.Load(), expected)
			}
		})
	}
}

func TestConnectPrefersANodeThatIsInTheWorld(t *testing.T) {
	const removedID topology.NodeID = 9
	world := servertest.Start(t, servertest.Options{NodeCount: 2, Configure: func(config *server.Config) {
		if config.Node == 1 {
			config.Node = removedID
		}
	}})
	// The member answers only after the removed node has.
	isAnswered := make(chan struct{})
	closeOnce := sync.OnceFunc(func() { close(isAnswered) })
	orderAnswers := func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if connection.Target() == "passthrough:///"+world.Nodes[0].GRPCAddress {
			defer closeOnce()
		} else {
			<-isAnswered
		}
		return invoke(ctx, method, request, reply, connection, options...)
	}
	connected, err := client.Connect(t.Context(), client.Options{
		Addresses: []string{world.Nodes[0].GRPCAddress, world.Nodes[1].GRPCAddress}, Token: world.Token, Timeout: servertest.Timeout,
		DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(orderAnswers)},
	})
	if err != nil {
		t.Fatal(err)
	}
	connected.Close()
}

func TestExpiredStreamTokenIsNoErrorWithGetToken(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		connected := connectToMock(t, &mockNode{
			isDraining: true,
			configure: func(options *client.Options) {
				options.GetToken = func(context.Context) (string, error) { return "fresh", nil }
			},
			answerWrite: func(*sunreachv1.WriteRequest) *sunreachv1.WriteResponse {
				return &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_ERROR, Error: &sunreachv1.Error{Code: command.CodeUnauthenticated.String()}}
			},
		})
		call := &client.Call{Write: servertest.NewTransfer("europe:1", ""), Timeout: 5 * time.Millisecond}
		if <-startCall(connected, call); call.AttemptCount != 1 || call.WriteResponse.GetOutcome() != sunreachv1.Outcome_OUTCOME_REFUSED {
			t.Errorf("response = %v after %d attempts, expected a refusal after one", &call.WriteResponse, call.AttemptCount)
		}
	})
}
