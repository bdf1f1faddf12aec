package server

import (
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol/protocoltest"
)

// A stream decodes each request into the messages of earlier ones, none of whose fields may remain.
func TestReusedMessagesKeepNothingOfEarlierRequests(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var pool callPool
	var writes writeDecoder
	// drawEncoded sometimes concatenates requests, so that a later operation or query replaces the first.
	drawEncoded := func(expected proto.Message) (encoded []byte) {
		for range 1 + random.IntN(4)/3 {
			drawn := protocoltest.DrawMessage(random, expected.ProtoReflect().Type(), []float64{0, 0.1, 0.6}[random.IntN(3)])
			encoded = grpccodec.AppendMessage(encoded, drawn.(grpccodec.Message))
		}
		if err := proto.Unmarshal(encoded, expected); err != nil {
			t.Fatal(err)
		}
		return encoded
	}
	for range 5000 {
		expectedWrite, expectedRead := new(sunreachv1.WriteRequest), new(sunreachv1.ReadRequest)
		encoded := drawEncoded(expectedWrite)
		if actual, err := writes.decodeRequest(encoded); err != nil || !proto.Equal(actual, expectedWrite) {
			t.Fatalf("write {%v} with err=%v, expected {%v}", actual, err, expectedWrite)
		}
		writes.releaseRequest(len(encoded), random.IntN(2) == 0)

		encoded = drawEncoded(expectedRead)
		call := pool.take(classifyRequest(grpccodec.KindRead, encoded), nil)
		err := decodeQuery(call, encoded)
		clear(encoded) // The stream reuses its frame while the call runs.
		if err != nil || !proto.Equal(call.Query, expectedRead) {
			t.Fatalf("read {%v} with err=%v, expected {%v}", call.Query, err, expectedRead)
		}
		clearCall(call)
		pool.put(call)
	}
}

// testing.AllocsPerRun counts the whole process, so this test is not parallel.
func TestFrequentRequestsAreDecodedWithoutAllocations(t *testing.T) {
	amounts := []*sunreachv1.Amount{{Asset: "gold", Quantity: 5}}
	var encodedWrites [][]byte
	for _, request := range []*sunreachv1.WriteRequest{
		{Operation: &sunreachv1.WriteRequest_Transfer{Transfer: &sunreachv1.Transfer{Recipient: "europe:2", Amounts: amounts}}},
		{Operation: &sunreachv1.WriteRequest_Exchange{Exchange: &sunreachv1.Exchange{Sink: amounts, Mint: amounts, Reason: "vendor"}}},
		{Operation: &sunreachv1.WriteRequest_Mint{Mint: &sunreachv1.Mint{Amounts: slices.Repeat(amounts, 200)}}},
		{Operation: &sunreachv1.WriteRequest_Buy{Buy: &sunreachv1.Buy{ListingId: 1, Quantity: 1, Currency: "gold"}}},
	} {
		request.Player, request.IdempotencyKey = "europe:1", "key"
		encodedWrites = append(encodedWrites, grpccodec.AppendMessage(nil, request))
	}
	encodedRead := grpccodec.AppendMessage(nil, &sunreachv1.ReadRequest{
		Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: &sunreachv1.GetPlayerRequest{Player: "europe:1", Assets: []string{"gold"}}},
	})
	var pool callPool
	var writes writeDecoder
	allocationCount := testing.AllocsPerRun(1000, func() {
		for _, encoded := range encodedWrites {
			if _, err := writes.decodeRequest(encoded); err != nil {
				t.Fatal(err)
			}
			writes.releaseRequest(len(encoded), true)
		}
		call := pool.take(classGetPlayer, nil)
		if err := decodeQuery(call, encodedRead); err != nil {
			t.Fatal(err)
		}
		clearCall(call)
		pool.put(call)
	})
	if allocationCount != 0 {
		t.Errorf("allocation_count=%v, expected 0", allocationCount)
	}
}

func TestStreamBoundsTheBuffersOfUnsentAndIdleCalls(t *testing.T) {
	t.Parallel()
	const callCount, responseSizeBytes = 400, 128 << 10
	backend := &inventoryBackend{}
	s, limited := newLimitedStream(t, backend, backend)
	for _, dropsBuffers := range []bool{false, true} {
		stream := &batchStream{server: s, rpc: limited, free: callPool{dropsBuffers: dropsBuffers}}
		var calls []*rpc.Call
		for range callCount {
			calls = append(calls, stream.free.take(classGetPlayer, stream))
			calls[len(calls)-1].EncodedResponse = make([]byte, responseSizeBytes)
		}
		sumCapacities := func() (sizeBytes int) {
			for _, call := range calls {
				sizeBytes += cap(call.EncodedResponse)
			}
			return sizeBytes
		}
		stream.Complete(calls)
		if limit := maxUnsentReadSizeBytes + (unmeasuredReadCount+1)*responseSizeBytes; sumCapacities() > limit {
			t.Errorf("unsent responses hold %d bytes, expected at most %d", sumCapacities(), limit)
		}
		for _, call := range calls {
			clearCall(call)
			stream.free.put(call)
		}
		if limit := map[bool]int{false: maxIdleBufferSizeBytes}[dropsBuffers]; sumCapacities() > limit {
			t.Errorf("drops_buffers=%t: idle calls hold %d bytes, expected at most %d", dropsBuffers, sumCapacities(), limit)
		}
	}
}
