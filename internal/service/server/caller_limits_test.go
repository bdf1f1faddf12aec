package server_test

import (
	"context"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

func TestExcessiveBatchIsNotDecoded(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	frame := &grpccodec.Frame{Data: grpccodec.AppendMessage(nil, &sunreachv1.BatchRequest{Writes: make([]*sunreachv1.WriteRequest, 1<<20)})}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	stream, err := dialWithToken(t, world, world.IssueToken(t, auth.RoleReadOnly, "reader")).NewStream(t.Context(),
		&grpc.StreamDesc{ServerStreams: true}, sunreachv1.EconomyService_SendBatch_FullMethodName)
	if err != nil {
		t.Fatal(err)
	}
	_ = stream.SendMsg(frame) // RecvMsg reports the cause of a failed send.
	err = stream.RecvMsg(&sunreachv1.BatchResponse{})
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; status.Code(err) != codes.InvalidArgument || allocatedBytes > uint64(16*len(frame.Data)) {
		t.Errorf("error = %v, expected InvalidArgument; allocated %d bytes for a request of %d", err, allocatedBytes, len(frame.Data))
	}
}

func TestLargeReadIsNotForwarded(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	read := servertest.NewGetPlayer("europe:1")
	read.GetGetPlayer().PageToken = strings.Repeat("a", 65<<10)
	_, reads, err := exchangeBatch(openBatch(t, world), &sunreachv1.BatchRequest{ReadIds: []uint64{1}, Reads: []*sunreachv1.ReadRequest{read}})
	if err != nil || reads[1].GetError().GetCode() != "invalid_argument" {
		t.Errorf("batch: response = %v, error = %v; expected invalid_argument", reads[1], err)
	}
	_, err = sunreachv1.NewEconomyServiceClient(dial(t, world)).GetPlayer(withToken(t, world.Token), read.GetGetPlayer())
	if status.Code(err) != codes.InvalidArgument {
		t.Errorf("unary: error = %v, expected InvalidArgument", err)
	}
}

func openAcceptedBatch(t *testing.T, connection *grpc.ClientConn, token string) (sunreachv1.EconomyService_BatchClient, error) {
	stream, err := sunreachv1.NewEconomyServiceClient(connection).Batch(withToken(t, token))
	if err == nil {
		_, err = stream.Recv()
	}
	return stream, err
}

func TestReadOnlyTokenHasItsOwnStreamLimit(t *testing.T) {
	const maxStreamCount = 256
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	connection, token := dial(t, world), world.IssueToken(t, auth.RoleReadOnly, "reader")
	var last sunreachv1.EconomyService_BatchClient
	for range maxStreamCount {
		var err error
		if last, err = openAcceptedBatch(t, connection, token); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := openAcceptedBatch(t, connection, token); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("error beyond the limit = %v, expected ResourceExhausted", err)
	}
	if result := sendHTTP(t, world, "/v1/batch", "{}", "Authorization", "Bearer "+token); result.status != http.StatusTooManyRequests {
		t.Errorf("HTTP response beyond the limit = %d %s, expected 429", result.status, result.body)
	}
	if _, err := openAcceptedBatch(t, connection, world.IssueToken(t, auth.RoleReadOnly, "other")); err != nil {
		t.Errorf("another subject's stream failed: %v", err)
	}
	_ = last.CloseSend()
	if _, err := last.Recv(); err != io.EOF { //nolint:errorlint // gRPC returns it unwrapped.
		t.Fatal(err)
	}
	if _, err := openAcceptedBatch(t, connection, token); err != nil {
		t.Errorf("a stream after another had ended failed: %v", err)
	}
}

func TestReadOnlySubjectAtItsStreamLimitCanRead(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	connection, token := dial(t, world), world.IssueToken(t, auth.RoleReadOnly, "reader")
	for range 256 {
		if _, err := openAcceptedBatch(t, connection, token); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := sunreachv1.NewEconomyServiceClient(connection).GetPlayer(withToken(t, token), &sunreachv1.GetPlayerRequest{Player: "europe:1"}); err != nil {
		t.Errorf("a unary read failed: %v", err)
	}
}

// The reads have no response until the test ends, like watches of a listing that does not change.
func TestWaitingBatchesOfAReadOnlySubjectCountBySize(t *testing.T) {
	const attemptCount = 600
	for name, test := range map[string]struct{ paddingSizeBytes, expectedCount int }{"Small": {0, attemptCount}, "Large": {40 << 10, 256}} {
		for _, transport := range []string{"GRPC", "HTTP"} {
			t.Run(name+transport, func(t *testing.T) {
				world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(topology.NodeID, *rpc.Call) bool { return false }})
				service, token := sunreachv1.NewEconomyServiceClient(dial(t, world)), world.IssueToken(t, auth.RoleReadOnly, "reader")
				request := &sunreachv1.BatchRequest{ReadIds: []uint64{1}, Reads: []*sunreachv1.ReadRequest{servertest.NewGetPlayer("europe:1")}}
				request.Reads[0].GetGetPlayer().PageToken = strings.Repeat("a", test.paddingSizeBytes)
				isAccepted := func() bool {
					if transport == "HTTP" {
						return openHTTPBatch(t, world, token, request) == http.StatusOK
					}
					stream, err := service.SendBatch(withToken(t, token), request)
					if err == nil {
						_, err = stream.Recv()
					}
					return err == nil
				}
				acceptedCount := 0
				for acceptedCount < attemptCount && isAccepted() {
					acceptedCount++
				}
				if acceptedCount != test.expectedCount {
					t.Errorf("accepted_count=%d, expected %d", acceptedCount, test.expectedCount)
				}
			})
		}
	}
}

// openHTTPBatch returns the status of a batch, whose response stays open until the test ends.
func openHTTPBatch(t *testing.T, world *servertest.World, token string, batch *sunreachv1.BatchRequest) int {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+world.Nodes[0].HTTPAddress+"/v1/batch", strings.NewReader(protojson.Format(batch)))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = response.Body.Close() })
	return response.StatusCode
}

// No stream reaches its own bound of 32 MiB, and no client reads before all responses exist.
func TestReadOnlyStreamsShareOneResponseBound(t *testing.T) {
	const streamCount, readCount = 12, 30
	response := &sunreachv1.ReadResponse{ConsistencyToken: strings.Repeat("0", 1<<20)}
	var mutex sync.Mutex
	calls := map[rpc.Receiver][]*rpc.Call{}
	var callCount atomic.Int64
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(_ topology.NodeID, call *rpc.Call) bool {
		mutex.Lock()
		defer mutex.Unlock()
		call.Response, calls[call.Receiver] = response, append(calls[call.Receiver], call)
		callCount.Add(1)
		return false
	}})
	connection, token, request := dial(t, world), world.IssueToken(t, auth.RoleReadOnly, "reader"), &sunreachv1.BatchRequest{}
	for id := range uint64(readCount) {
		request.ReadIds, request.Reads = append(request.ReadIds, id), append(request.Reads, servertest.NewGetPlayer("europe:1"))
	}
	var streams []sunreachv1.EconomyService_BatchClient
	for range streamCount {
		stream, err := openAcceptedBatch(t, connection, token)
		if err != nil || stream.Send(request) != nil {
			t.Fatalf("cannot send on a new stream: %v", err)
		}
		streams = append(streams, stream)
	}
	servertest.WaitUntil(t, "the node has all reads", func() bool { return callCount.Load() == streamCount*readCount })
	for receiver, received := range calls {
		receiver.Complete(received)
	}
	answeredCount := 0
	for _, stream := range streams {
		_, reads, err := exchangeBatch(stream, &sunreachv1.BatchRequest{})
		if err != nil || len(reads) != readCount {
			t.Fatalf("got %d responses, error = %v", len(reads), err)
		}
		for _, read := range reads {
			if read.GetError().GetCode() != "overloaded" {
				answeredCount++
			}
		}
	}
	if answeredCount < 100 || answeredCount > 129 {
		t.Errorf("the node kept %d responses of 1 MiB, expected about 128", answeredCount)
	}
	world.SetScript(nil)
	stream, _ := openAcceptedBatch(t, connection, token)
	if _, reads, err := exchangeBatch(stream, request); err != nil || reads[0].GetPlayer() == nil {
		t.Errorf("after the responses were read: response = %v, error = %v", reads[0], err)
	}
}

// The Backend replaces the command of a write whose key it redirects.
func TestStreamReleasesTheSizeOfAReplacedCommand(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(node topology.NodeID, call *rpc.Call) bool {
		servertest.AnswerOK(node, call)
		call.Command = call.Command[:64]
		return true
	}})
	request := &sunreachv1.BatchRequest{}
	for id := range uint64(64) {
		mint := &sunreachv1.Mint{Reason: "loot"}
		for range 32 {
			mint.Amounts = append(mint.Amounts, &sunreachv1.Amount{Asset: "sunblade", Quantity: 1, Attributes: strings.Repeat("a", 1024)})
		}
		request.WriteIds = append(request.WriteIds, id)
		request.Writes = append(request.Writes, &sunreachv1.WriteRequest{Player: "europe:1", IdempotencyKey: "k", Operation: &sunreachv1.WriteRequest_Mint{Mint: mint}})
	}
	ctx, cancel := context.WithTimeout(withToken(t, world.Token), 4*servertest.Timeout)
	defer cancel()
	stream, err := sunreachv1.NewEconomyServiceClient(dial(t, world)).Batch(ctx)
	if err != nil {
		t.Fatal(err)
	}
	// The messages have 40 MiB of commands, and the stream's bound is 32 MiB.
	for index := range 20 {
		_ = stream.Send(request) // Recv reports the cause of a failed send.
		for remainingCount := len(request.GetWrites()); remainingCount > 0; {
			response, err := stream.Recv()
			if err != nil || len(response.GetWrites()) > 0 && response.GetWrites()[0].GetError() != nil {
				t.Fatalf("message %d: response = %v, error = %v", index, response, err)
			}
			remainingCount -= len(response.GetWrites())
		}
	}
}
