package client_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

const mockNameChecksum = 77

// ListAssets has two pages.
func (*mockNode) ListAssets(_ context.Context, request *sunreachv1.ListAssetsRequest) (*sunreachv1.CatalogPage, error) {
	if request.GetPageToken() == "" {
		return &sunreachv1.CatalogPage{NameChecksum: mockNameChecksum, NextPageToken: "9", Assets: []*sunreachv1.CatalogAsset{{Id: 1, Name: "gold"}}}, nil
	}
	return &sunreachv1.CatalogPage{NameChecksum: mockNameChecksum, Assets: []*sunreachv1.CatalogAsset{{Id: 9, Name: "ore"}, {Id: 1 << 20, Name: "wood"}}}, nil
}

func TestEveryAttemptOfAReadGetsItsPackedStacksAsAvailable(t *testing.T) {
	t.Parallel()
	item := &sunreachv1.Amount{Asset: "sunblade", Quantity: 1, Serial: 5, Attributes: strings.Repeat("a", 100_000)}
	expected := &sunreachv1.ReadResponse{ConsistencyToken: "5", Result: &sunreachv1.ReadResponse_Player{Player: &sunreachv1.Player{
		Version: 3, ConsistencyToken: "5", Available: []*sunreachv1.Amount{
			{Asset: "gold", Quantity: 500}, {Asset: "#2", Quantity: 1}, {Asset: "rune", Quantity: 2}, {Asset: "ore", Quantity: 3}, {Asset: "wood", Quantity: 4}, item,
		},
	}}}
	stacks := grpccodec.AppendNamedStack(grpccodec.AppendPackedStack(grpccodec.AppendPackedStack(nil, 1, 500), 1, 1), 1, "rune", 2)
	packed := proto.CloneOf(expected)
	packed.GetPlayer().Available, packed.GetPlayer().PackedStacks = []*sunreachv1.Amount{item}, grpccodec.AppendPackedStack(grpccodec.AppendPackedStack(stacks, 6, 3), 1<<20-9, 4)
	var packedCount atomic.Int64
	var hasTimedOut atomic.Bool
	connected := connectToMock(t, &mockNode{
		configure: func(options *client.Options) {
			options.Timeout = time.Minute
			options.OnAttempt = func(_ *client.Call, attempt client.Attempt) {
				if attempt.Outcome == sunreachv1.Outcome_OUTCOME_UNKNOWN {
					hasTimedOut.Store(true)
				}
			}
		},
		answerRead: func(request *sunreachv1.ReadRequest) *sunreachv1.ReadResponse {
			for request.GetGetPlayer().GetPageSize() == 1 && !hasTimedOut.Load() && t.Context().Err() == nil {
				time.Sleep(time.Millisecond)
			}
			if request.GetGetPlayer().GetKnownNameChecksum() != mockNameChecksum {
				return expected
			}
			packedCount.Add(1)
			return packed
		},
	})
	requireRead := func(call *client.Call, request *sunreachv1.GetPlayerRequest, expected *sunreachv1.ReadResponse) {
		done := make(chan struct{})
		call.Read, call.Done = &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: request}}, func(*client.Call) { close(done) }
		connected.Submit(call)
		<-done
		actual := call.ReadResponse
		if call.KeepsResultEncoded {
			if actual = new(sunreachv1.ReadResponse); actual.UnmarshalVT(call.EncodedReadResponse) != nil || call.ReadResponse.GetConsistencyToken() != "5" {
				t.Fatalf("encoded response %.100x with envelope {%v} is invalid", call.EncodedReadResponse, call.ReadResponse)
			}
		}
		if !proto.Equal(actual, expected) {
			t.Fatalf("response {%.500v}, expected {%.500v}", actual, expected)
		}
	}
	for deadline := time.Now().Add(time.Minute); packedCount.Load() == 0; time.Sleep(time.Millisecond) {
		if requireRead(&client.Call{}, &sunreachv1.GetPlayerRequest{Player: "europe:1"}, expected); time.Now().After(deadline) {
			t.Fatal("the client has not asked for packed stacks")
		}
	}
	for _, keepsResultEncoded := range []bool{false, true} {
		requireRead(&client.Call{KeepsResultEncoded: keepsResultEncoded}, &sunreachv1.GetPlayerRequest{Player: "europe:1"}, expected)
		// The node answers the first attempt only after its timeout.
		hasTimedOut.Store(false)
		late := &client.Call{KeepsResultEncoded: keepsResultEncoded, AttemptTimeout: time.Millisecond}
		requireRead(late, &sunreachv1.GetPlayerRequest{Player: "europe:1", PageSize: 1}, expected)
		// A caller with a catalog of its own unpacks the stacks itself.
		requireRead(&client.Call{KeepsResultEncoded: keepsResultEncoded}, &sunreachv1.GetPlayerRequest{Player: "europe:1", KnownNameChecksum: mockNameChecksum}, packed)
	}
}
