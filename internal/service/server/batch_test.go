package server_test

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

func TestMain(m *testing.M) {
	// net/http lingers for 500 ms on a connection whose request body was too large.
	goleak.VerifyTestMain(m, goleak.IgnoreAnyFunction("net/http.(*conn).closeWriteAndWait"))
}

// dial connects with gRPC's default codec and limits, as a third-party client would.
func dial(t *testing.T, world *servertest.World) *grpc.ClientConn {
	t.Helper()
	connection, err := grpc.NewClient(world.Nodes[0].GRPCAddress,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(1<<16))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// withToken returns a context whose RPCs carry token, unless it is empty.
func withToken(t *testing.T, token string) context.Context {
	if token == "" {
		return t.Context()
	}
	return metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+token)
}

func openBatch(t *testing.T, world *servertest.World) sunreachv1.EconomyService_BatchClient {
	t.Helper()
	stream, err := sunreachv1.NewEconomyServiceClient(dial(t, world)).Batch(withToken(t, world.Token))
	if err != nil {
		t.Fatal(err)
	}
	return stream
}

// exchangeBatch sends request, half-closes the stream and merges all responses.
func exchangeBatch(stream sunreachv1.EconomyService_BatchClient, request *sunreachv1.BatchRequest) (writes map[uint64]*sunreachv1.WriteResponse, reads map[uint64]*sunreachv1.ReadResponse, err error) {
	// Recv reports the cause of a failed send.
	_ = errors.Join(stream.Send(request), stream.CloseSend())
	writes, reads = map[uint64]*sunreachv1.WriteResponse{}, map[uint64]*sunreachv1.ReadResponse{}
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return writes, reads, nil
		} else if err != nil {
			return nil, nil, err
		}
		for index, id := range response.GetWriteIds() {
			writes[id] = response.GetWrites()[index]
		}
		for index, id := range response.GetReadIds() {
			reads[id] = response.GetReads()[index]
		}
	}
}

func TestBatchAnswersEachRequestByID(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	writes, reads, err := exchangeBatch(openBatch(t, world), &sunreachv1.BatchRequest{
		WriteIds: []uint64{7, 8}, Writes: []*sunreachv1.WriteRequest{servertest.NewTransfer("europe:1", ""), servertest.NewTransfer("europe:1", "k")},
		ReadIds: []uint64{7, 9}, Reads: []*sunreachv1.ReadRequest{servertest.NewGetPlayer("europe:5"), {}},
	})
	if err != nil || writes[7].GetError().GetMessage() != "idempotency_key is required" || writes[8].GetOutcome() != sunreachv1.Outcome_OUTCOME_OK ||
		reads[7].GetPlayer().GetPlayer() != "europe:5" || reads[9].GetError().GetCode() != "invalid_argument" {
		t.Fatalf("writes = %v, reads = %v, error = %v", writes, reads, err)
	}
}

// The stream reuses its decoded request, so each is sent after each.
func TestWriteIsIndependentOfThePreviousOne(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(_ topology.NodeID, call *rpc.Call) bool {
		call.Result = command.Result{Code: command.CodeOK, Version: uint64(crc32.ChecksumIEEE(call.Command))}
		return true
	}})
	var requests []*sunreachv1.WriteRequest
	for _, text := range []string{
		``, `transfer {}`, `create_player {}`, `mint {reason: "a" amounts {asset: "gold" quantity: 1}}`,
		`transfer {recipient: "europe:2" amounts {asset: "gold" quantity: 1}}`,
		`expected_version: 3 lease_epoch: 4 transfer {recipient: "europe:3" amounts {asset: "gold" quantity: 2} amounts {asset: "gold" quantity: 3}}`,
		`exchange {reason: "b" sink {asset: "gold" quantity: 1}}`, `exchange {reason: "c" mint {asset: "gold" quantity: 2}}`,
	} {
		requests = append(requests, new(sunreachv1.WriteRequest))
		if err := prototext.Unmarshal([]byte(`player: "europe:1" idempotency_key: "k" `+text), requests[len(requests)-1]); err != nil {
			t.Fatal(err)
		}
	}
	for _, request := range requests {
		batch := &sunreachv1.BatchRequest{WriteIds: []uint64{0}, Writes: []*sunreachv1.WriteRequest{request}}
		for index, previous := range requests {
			batch.WriteIds, batch.Writes = append(batch.WriteIds, uint64(2*index+1), uint64(2*index+2)), append(batch.Writes, previous, request)
		}
		writes, _, err := exchangeBatch(openBatch(t, world), batch)
		if err != nil || len(writes) != len(batch.Writes) {
			t.Fatalf("got %d responses and error %v, expected %d", len(writes), err, len(batch.Writes))
		}
		for index, previous := range requests {
			if actual := writes[uint64(2*index+2)]; !proto.Equal(actual, writes[0]) {
				t.Errorf("request {%v} after {%v} got {%v}, expected {%v}", request, previous, actual, writes[0])
			}
		}
	}
}

func TestOversizedBatchIsRejectedWithoutEffect(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(topology.NodeID, *rpc.Call) bool {
		t.Error("a request of the oversized batch reached the backend")
		return true
	}})
	_, _, err := exchangeBatch(openBatch(t, world), newWriteBatch(8193))
	if status.Code(err) != codes.InvalidArgument || !strings.Contains(err.Error(), "limit of 8192") {
		t.Fatalf("error = %v, expected InvalidArgument with the limit", err)
	}
}

func newWriteBatch(count int) *sunreachv1.BatchRequest {
	batch, request := &sunreachv1.BatchRequest{}, servertest.NewTransfer("europe:1", "k")
	for id := range uint64(count) {
		batch.WriteIds, batch.Writes = append(batch.WriteIds, id), append(batch.Writes, request)
	}
	return batch
}

func TestShedRequestsAreRefusedWithoutEffect(t *testing.T) {
	const batchLength = 8000
	var heldCalls sync.Map
	var startedCount atomic.Uint64
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(node topology.NodeID, call *rpc.Call) bool {
		heldCalls.Store(call, servertest.AnswerOK(node, call))
		startedCount.Add(1)
		return false
	}})
	node := world.Nodes[0]
	node.QueueDelay.Store(int64(time.Second))
	var exchanges errgroup.Group
	var sentCount uint64
	var refusedCount atomic.Uint64
	servertest.WaitUntil(t, "the node sheds", func() bool {
		for range 4 {
			stream := openBatch(t, world)
			sentCount += batchLength
			exchanges.Go(func() error {
				writes, _, err := exchangeBatch(stream, newWriteBatch(batchLength))
				for _, response := range writes {
					if response.GetOutcome() == sunreachv1.Outcome_OUTCOME_REFUSED && response.GetError().GetCode() == "overloaded" && response.GetError().GetRetryAfterMs() > 0 {
						refusedCount.Add(1)
					}
				}
				return err
			})
		}
		servertest.WaitUntil(t, "each request is started or shed", func() bool { return startedCount.Load()+node.Server.GetShedCount() == sentCount })
		return node.Server.GetShedCount() > 0
	})
	for call := range heldCalls.Range {
		servertest.Complete(call.(*rpc.Call))
	}
	if err := exchanges.Wait(); err != nil || refusedCount.Load() != sentCount-startedCount.Load() {
		t.Errorf("refused_count=%d with error %v, expected the %d of %d that did not reach the backend", refusedCount.Load(), err, sentCount-startedCount.Load(), sentCount)
	}
}

func TestBatchSendsHeartbeatsWhileCallsAreOutstanding(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(topology.NodeID, *rpc.Call) bool { return false }})
	stream := openBatch(t, world)
	if err := stream.Send(newWriteBatch(1)); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		if response, err := stream.Recv(); err != nil || len(response.GetWrites()) > 0 || response.GetTopologyVersion() != 1 {
			t.Fatalf("message = %v, %v; expected a heartbeat", response, err)
		}
	}
}

func TestStalledClientIsBoundedAndDelaysNobody(t *testing.T) {
	const offeredCount, acceptedLimit = 400_000, 100_000
	var acceptedCount atomic.Int64
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(node topology.NodeID, call *rpc.Call) bool {
		acceptedCount.Add(1)
		return servertest.AnswerCode(command.CodeSoldOut)(node, call)
	}})
	stalled, batch := openBatch(t, world), newWriteBatch(1000)
	go func() {
		for count := 0; count < offeredCount && stalled.Send(batch) == nil; count += len(batch.GetWrites()) {
		}
	}()
	servertest.WaitUntil(t, "the server stops reading", func() bool {
		count := acceptedCount.Load()
		time.Sleep(300 * time.Millisecond)
		return count >= 1<<16 && count == acceptedCount.Load()
	})
	if count := acceptedCount.Load(); count > acceptedLimit {
		t.Errorf("the server accepted %d requests of a client that reads nothing; expected at most %d", count, acceptedLimit)
	}
	if writes, _, err := exchangeBatch(openBatch(t, world), batch); err != nil || len(writes) != len(batch.GetWrites()) {
		t.Errorf("another client received %d responses, %v; expected %d", len(writes), err, len(batch.GetWrites()))
	}
}

func TestLargeUnreadResponsesBecomeRefusals(t *testing.T) {
	const readCount = 600
	large := &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Player{Player: &sunreachv1.Player{Player: strings.Repeat("x", 100<<10)}}}
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Script: func(_ topology.NodeID, call *rpc.Call) bool {
		call.Response = large
		return true
	}})
	batch := &sunreachv1.BatchRequest{}
	for id := range uint64(readCount) {
		batch.ReadIds, batch.Reads = append(batch.ReadIds, id), append(batch.Reads, servertest.NewGetPlayer("europe:1"))
	}
	_, reads, err := exchangeBatch(openBatch(t, world), batch)
	if err != nil || len(reads) != readCount || reads[0].GetError() != nil || reads[readCount-1].GetError().GetCode() != "overloaded" {
		t.Fatalf("%d responses, the last with %v (%v); expected %d, ending in refusals", len(reads), reads[readCount-1].GetError(), err, readCount)
	}
}

func TestReadHandlerServesBatchAndUnaryReads(t *testing.T) {
	handler := server.ReadHandler{
		ReadBatch: func(ctx context.Context, calls []*rpc.Call, receiver synchronous.BatchReceiver) {
			for index, call := range calls {
				if call.Query.GetGetPlayer().GetPlayer() != "europe:1" {
					receiver.FallBack(ctx, call)
					continue
				}
				call.Response = &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Player{Player: &sunreachv1.Player{Version: 9}}}
				receiver.CompleteBatch(calls[index:index+1], 0)
			}
		},
		Read: func(context.Context, *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
			return nil, protocol.NewErrorf(command.CodePlayerNotFound, "from the handler")
		},
	}
	world := servertest.Start(t, servertest.Options{NodeCount: 1, Register: func(s *server.Server) {
		s.RegisterReadHandler((*sunreachv1.ReadRequest_GetPlayer)(nil), handler)
	}})
	_, reads, err := exchangeBatch(openBatch(t, world), &sunreachv1.BatchRequest{
		ReadIds: []uint64{1, 2}, Reads: []*sunreachv1.ReadRequest{servertest.NewGetPlayer("europe:1"), servertest.NewGetPlayer("europe:2")},
	})
	if err != nil || reads[1].GetPlayer().GetVersion() != 9 || reads[2].GetError().GetCode() != "player_not_found" {
		t.Errorf("batched reads = %v, %v", reads, err)
	}
	_, err = sunreachv1.NewEconomyServiceClient(dial(t, world)).GetPlayer(withToken(t, world.Token), &sunreachv1.GetPlayerRequest{Player: "europe:2"})
	if status.Code(err) != codes.NotFound || len(status.Convert(err).Details()) != 1 {
		t.Errorf("unary error = %v, expected NotFound with a detail", err)
	}
}

func TestExportShardStreamsRecordsInOrder(t *testing.T) {
	world := servertest.Start(t, servertest.Options{NodeCount: 1})
	for _, key := range []string{"h1", "s1", "s2", "s3"} {
		world.Records.Set([]byte(key), make([]byte, 300<<10))
	}
	admin := sunreachv1.NewAdminServiceClient(dial(t, world))
	for includeHistory, expected := range map[bool]string{false: "|s1s2|s3|", true: "|h1s1|s2s3|"} {
		stream, err := admin.ExportShard(withToken(t, world.Token), &sunreachv1.ExportShardRequest{CutTimestamp: 5, IncludeHistory: includeHistory})
		var keys []byte
		for err == nil {
			var response *sunreachv1.ExportShardResponse
			if response, err = stream.Recv(); err == nil && response.GetAppliedIndex() == 5 {
				for _, key := range response.GetKeys() {
					keys = append(keys, key...)
				}
				keys = append(keys, '|')
			}
		}
		if string(keys) != expected || !errors.Is(err, io.EOF) {
			t.Errorf("include_history=%v: keys = %q, %v; expected %q", includeHistory, keys, err, expected)
		}
	}
}

func TestUnknownAssetIsFinalOnlyIfTheCatalogIsCurrent(t *testing.T) {
	var extraAssetCount atomic.Uint32
	failSearch := func(context.Context, *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
		return protocol.BuildReadError(command.CodeUnknownAsset, "item is not in the catalog"), nil
	}
	world := servertest.Start(t, servertest.Options{
		NodeCount: 1,
		Script: func(node topology.NodeID, call *rpc.Call) bool {
			servertest.AnswerOK(node, call)
			call.Response.GetShardLedger().AssetCount += extraAssetCount.Load()
			return true
		},
		Register: func(target *server.Server) {
			target.RegisterReadHandler((*sunreachv1.ReadRequest_SearchListings)(nil), server.ReadHandler{
				Read: failSearch,
				ReadBatch: func(ctx context.Context, calls []*rpc.Call, receiver synchronous.BatchReceiver) {
					for _, call := range calls {
						receiver.FallBack(ctx, call)
					}
				},
			})
		},
	})
	write, read := servertest.NewTransfer("europe:1", "k"), servertest.NewGetPlayer("europe:1")
	write.GetTransfer().GetAmounts()[0].Asset, read.GetGetPlayer().Assets = "new_item", []string{"new_item"}
	search := &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_SearchListings{SearchListings: &sunreachv1.SearchListingsRequest{}}}
	for _, expected := range []string{"unknown_asset", "unavailable"} {
		writes, reads, err := exchangeBatch(openBatch(t, world), &sunreachv1.BatchRequest{
			WriteIds: []uint64{1}, Writes: []*sunreachv1.WriteRequest{write}, ReadIds: []uint64{1, 2}, Reads: []*sunreachv1.ReadRequest{read, search},
		})
		for _, failure := range []*sunreachv1.Error{writes[1].GetError(), reads[1].GetError(), reads[2].GetError()} {
			if err != nil || failure.GetCode() != expected {
				t.Errorf("with %d more assets on the shard: error={%v} and err=%v, expected code=%s", extraAssetCount.Load(), failure, err, expected)
			}
		}
		extraAssetCount.Add(1)
	}
}
