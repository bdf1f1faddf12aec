package server_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
	"github.com/sulvane/sunreach/internal/translation/protocol/protocoltest"
)

// revocableWorld is a world whose operator token a test can invalidate at once.
type revocableWorld struct {
	*servertest.World
	verifier    *auth.Verifier
	clockOffset atomic.Int64
	// heldCalls has the calls that have reached the Backend, which answers none by itself.
	heldCalls chan *rpc.Call
}

func startRevocableWorld(t *testing.T, register func(*server.Server)) *revocableWorld {
	world := &revocableWorld{heldCalls: make(chan *rpc.Call, 100)}
	world.World = servertest.Start(t, servertest.Options{
		NodeCount: 1, Register: register,
		Configure: func(config *server.Config) {
			world.verifier = config.Verifier
			world.verifier.GetTime = func() time.Time { return time.Now().Add(time.Duration(world.clockOffset.Load())) }
		},
		Script: func(_ topology.NodeID, call *rpc.Call) bool {
			world.heldCalls <- call
			return false
		},
	})
	return world
}

func (w *revocableWorld) revokeToken() {
	w.verifier.SetRevocations(new(auth.Revocations).Merge([]auth.Revocation{auth.NewSubjectRevocation("tester", time.Now())}))
}

func (w *revocableWorld) newCallContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(withToken(t, w.Token), servertest.Timeout)
	t.Cleanup(cancel)
	return ctx
}

// openEveryRPC sends the headers of each RPC but the batches, which answer each request by itself.
func (w *revocableWorld) openEveryRPC(t *testing.T) map[string]func() error {
	connection, finishers := dial(t, w.World), map[string]func() error{}
	for _, method := range listMethods() {
		name := "/" + string(method.Parent().FullName()) + "/" + string(method.Name())
		if strings.HasSuffix(name, "Batch") {
			continue
		}
		stream, err := connection.NewStream(w.newCallContext(t), &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, name)
		if err != nil {
			t.Fatal(err)
		}
		finishers[name] = func() error {
			request := newRequest(method)
			protocoltest.FillRequest(request.ProtoReflect(), namedPlayer)
			_ = errors.Join(stream.SendMsg(request), stream.CloseSend()) // RecvMsg reports the cause of a failed send.
			return stream.RecvMsg(&emptypb.Empty{})
		}
	}
	// The server has the earlier headers once it has answered a later RPC.
	if _, err := sunreachv1.NewEconomyServiceClient(connection).GetRoutes(w.newCallContext(t), &sunreachv1.GetRoutesRequest{}); err != nil {
		t.Fatal(err)
	}
	return finishers
}

func TestRequestThatArrivesAfterItsTokenHasEndedIsRefused(t *testing.T) {
	for cause, endToken := range map[string]func(*revocableWorld){
		"revocation": (*revocableWorld).revokeToken,
		"expiry":     func(world *revocableWorld) { world.clockOffset.Store(int64(2 * time.Hour)) },
		"retirement": func(world *revocableWorld) { world.RevokeTokens(t) },
	} {
		world := startRevocableWorld(t, registerOtherServices)
		finishers := world.openEveryRPC(t)
		endToken(world)
		for name, finishCall := range finishers {
			if err := finishCall(); status.Code(err) != codes.Unauthenticated {
				t.Errorf("%s after the %s: %v, expected Unauthenticated", name, cause, err)
			}
		}
	}
}

func TestRevocationHidesTheAnswerOfAReadButNotOfAWrite(t *testing.T) {
	world := startRevocableWorld(t, nil)
	service, batch := sunreachv1.NewEconomyServiceClient(dial(t, world.World)), newWriteBatch(1)
	read := &sunreachv1.GetPlayerRequest{Player: namedPlayer}
	batch.ReadIds, batch.Reads = []uint64{0}, []*sunreachv1.ReadRequest{{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: read}}}
	stream := openBatch(t, world.World)
	checks := []func(){
		func() {
			if player, err := service.GetPlayer(world.newCallContext(t), read); status.Code(err) != codes.Unauthenticated {
				t.Errorf("unary read = %v, %v; expected Unauthenticated", player, err)
			}
		},
		func() {
			if result := sendHTTP(t, world.World, "/v1/players/"+namedPlayer, ""); result.status != http.StatusUnauthorized {
				t.Errorf("HTTP read = %d %s, expected 401", result.status, result.body)
			}
		},
		func() {
			if response, err := service.Write(world.newCallContext(t), batch.GetWrites()[0]); response.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
				t.Errorf("unary write = %v, %v; expected ok", response, err)
			}
		},
		func() {
			writes, reads, err := exchangeBatch(stream, batch)
			if writes[0].GetOutcome() != sunreachv1.Outcome_OUTCOME_OK || reads[0].GetError().GetCode() != "unauthenticated" {
				t.Errorf("batch = %v, %v, %v; expected ok and unauthenticated", writes, reads, err)
			}
		},
	}
	var group sync.WaitGroup
	for _, check := range checks {
		group.Go(check)
	}
	servertest.WaitUntil(t, "the Backend has every request", func() bool { return len(world.heldCalls) == len(checks)+1 })
	world.revokeToken()
	for len(world.heldCalls) > 0 {
		call := <-world.heldCalls
		servertest.AnswerOK(1, call)
		servertest.Complete(call)
	}
	group.Wait()
}

// silentHistory sends one message, and then waits for the end of the RPC.
type silentHistory struct {
	sunreachv1.UnimplementedHistoryServiceServer
}

func (silentHistory) ExportLedger(_ *sunreachv1.ExportLedgerRequest, stream sunreachv1.HistoryService_ExportLedgerServer) error {
	if err := stream.Send(&sunreachv1.LedgerBatch{}); err != nil {
		return err
	}
	<-stream.Context().Done()
	return stream.Context().Err()
}

func TestRevocationEndsIdleCalls(t *testing.T) {
	world := startRevocableWorld(t, func(s *server.Server) {
		sunreachv1.RegisterHistoryServiceServer(s, silentHistory{})
		server.RegisterHTTPRoutes(s, sunreachv1.RegisterHistoryServiceHandlerClient, sunreachv1.NewHistoryServiceClient)
	})
	connection := dial(t, world.World)
	openStream := func(method string) grpc.ClientStream {
		stream, err := connection.NewStream(world.newCallContext(t), &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, method)
		if err != nil {
			t.Fatal(err)
		}
		return stream
	}
	unary, idleBatch := openStream(sunreachv1.AdminService_RevokeTokens_FullMethodName), openStream(sunreachv1.EconomyService_Batch_FullMethodName)
	writingBatch := openStream(sunreachv1.EconomyService_Batch_FullMethodName)
	framedStream, err := openFramedStream(t, world.World, world.Token)
	if err := errors.Join(err, idleBatch.RecvMsg(&emptypb.Empty{}), writingBatch.SendMsg(newWriteBatch(1))); err != nil {
		t.Fatal(err)
	}
	request, _ := http.NewRequestWithContext(world.newCallContext(t), http.MethodGet, "http://"+world.Nodes[0].HTTPAddress+"/v1/ledger", nil)
	request.Header.Set("Authorization", "Bearer "+world.Token)
	export, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer export.Body.Close()
	defer servertest.Complete(<-world.heldCalls)
	world.revokeToken()

	// The outcome of the unanswered write is unknown, which the status of a refusal would deny.
	for stream, expected := range map[grpc.ClientStream]string{unary: "unauthenticated:", idleBatch: "unauthenticated:", writingBatch: "unknown:"} {
		for err = nil; err == nil; {
			err = stream.RecvMsg(&emptypb.Empty{})
		}
		if !strings.HasPrefix(status.Convert(err).Message(), expected) {
			t.Errorf("a stream ended with %v, expected %s", err, expected)
		}
	}
	if _, err := readUntilEnd(t, framedStream); status.Code(err) != codes.Unauthenticated {
		t.Errorf("the framed stream ended with %v, expected Unauthenticated", err)
	}
	if body, err := io.ReadAll(export.Body); !strings.Contains(string(body), "unauthenticated") {
		t.Errorf("the HTTP export ended with %s, %v; expected unauthenticated", body, err)
	}
}
