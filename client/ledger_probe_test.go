package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/expectedfailure"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

// slowCatchUpHistory always misses a region, and sends an entry once a stream has lasted for a minute.
type slowCatchUpHistory struct {
	sunreachv1.UnimplementedHistoryServiceServer
	silentAddresses []string
	// If servesOnFirstAddress is false, only the streams at other addresses than the first have entries, at once.
	servesOnFirstAddress bool
	once                 sync.Once
	firstAddress         string
}

func (h *slowCatchUpHistory) StreamEvents(_ *sunreachv1.StreamEventsRequest, rpc grpc.ServerStreamingServer[sunreachv1.LedgerBatch]) error {
	address, openedAt := metadata.ValueFromIncomingContext(rpc.Context(), ":authority")[0], time.Now()
	h.once.Do(func() { h.firstAddress = address })
	for {
		batch := &sunreachv1.LedgerBatch{MissingRegions: []string{"europe"}}
		if h.servesOnFirstAddress && time.Since(openedAt) >= time.Minute || !h.servesOnFirstAddress && address != h.firstAddress {
			batch.Entries = []*sunreachv1.LedgerEntry{{Id: 1}}
		}
		if !slices.Contains(h.silentAddresses, address) && rpc.Send(batch) != nil {
			return nil
		}
		select {
		case <-time.After(time.Second):
		case <-rpc.Context().Done():
			return nil
		}
	}
}

// waitForEntry streams from a region of ten nodes.
func waitForEntry(t *testing.T, history *slowCatchUpHistory) error {
	node := &mockNode{history: history, configure: func(options *client.Options) {
		options.DialOptions = append(options.DialOptions, grpc.WithChainUnaryInterceptor(
			func(ctx context.Context, method string, request, reply any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, callOptions ...grpc.CallOption) error {
				if slices.ContainsFunc(history.silentAddresses, func(address string) bool { return connection.Target() == "passthrough:///"+address }) {
					<-ctx.Done()
				}
				return invoke(ctx, method, request, reply, connection, callOptions...)
			}))
	}}
	for id := uint32(2); id <= 10; id++ {
		node.aliases = append(node.aliases, &sunreachv1.NodeRoute{NodeId: id, GrpcAddress: fmt.Sprint("localhost:", id)})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	errDelivered := errors.New("an entry was delivered")
	err := connectToMock(t, node).StreamEvents(ctx, &sunreachv1.StreamEventsRequest{}, func(batch *sunreachv1.LedgerBatch) error {
		if len(batch.GetEntries()) > 0 {
			return errDelivered
		}
		return nil
	})
	if errors.Is(err, errDelivered) {
		return nil
	}
	return err
}

func TestStreamDeliversWhileEveryNodeMissesARegion(t *testing.T) {
	t.Parallel()
	var silentAddresses []string
	for id := 2; id <= 10; id++ {
		silentAddresses = append(silentAddresses, fmt.Sprint("localhost:", id))
	}
	for name, history := range map[string]*slowCatchUpHistory{
		"a catch-up of a minute":       {servesOnFirstAddress: true},
		"nine silent nodes":            {servesOnFirstAddress: true, silentAddresses: silentAddresses},
		"entries only on another node": {},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			if err := waitForEntry(t, history); err != nil {
				t.Errorf("%s: the stream ended with %v, expected an entry", name, err)
			}
		})
	}
}

// cutHistory is a region with a cut between cells. The first address has entries of firstShardCount shards, and the others of two further ones.
type cutHistory struct {
	sunreachv1.UnimplementedHistoryServiceServer
	firstShardCount uint64
	once            sync.Once
	firstAddress    string
}

func (h *cutHistory) StreamEvents(_ *sunreachv1.StreamEventsRequest, rpc grpc.ServerStreamingServer[sunreachv1.LedgerBatch]) error {
	const shardIDShift = 48
	address := metadata.ValueFromIncomingContext(rpc.Context(), ":authority")[0]
	h.once.Do(func() { h.firstAddress = address })
	batch, firstShard, shardCount := &sunreachv1.LedgerBatch{MissingRegions: []string{"europe"}}, h.firstShardCount, uint64(2)
	if address == h.firstAddress {
		firstShard, shardCount = 0, h.firstShardCount
	}
	for index := range shardCount {
		batch.Entries = append(batch.Entries, &sunreachv1.LedgerEntry{Id: (firstShard+index)<<shardIDShift | 1})
	}
	for rpc.Send(batch) == nil {
		select {
		case <-time.After(time.Second):
		case <-rpc.Context().Done():
		}
	}
	return nil
}

// countStreamedShards returns the number of shards of each connection that a stream of cutHistory has had in 2 minutes.
func countStreamedShards(t *testing.T, firstShardCount uint64) (entryCounts []int) {
	virtualtime.RunTest(t, func(t *testing.T) {
		node := &mockNode{history: &cutHistory{firstShardCount: firstShardCount}, aliases: []*sunreachv1.NodeRoute{{NodeId: 2, GrpcAddress: "localhost:2"}}}
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		var firstID uint64
		_ = connectToMock(t, node).StreamEvents(ctx, &sunreachv1.StreamEventsRequest{}, func(batch *sunreachv1.LedgerBatch) error {
			if entries := batch.GetEntries(); entries[0].GetId() != firstID {
				firstID, entryCounts = entries[0].GetId(), append(entryCounts, len(entries))
			}
			return nil
		})
	})
	return entryCounts
}

func TestStreamStaysOnTheSideOfACutWithMoreShards(t *testing.T) {
	t.Parallel()
	for firstShardCount, expected := range map[uint64][]int{1: {1, 2}, 3: {3}} {
		if actual := countStreamedShards(t, firstShardCount); !slices.Equal(actual, expected) {
			t.Errorf("first_shard_count=%d: the connections had %v shards, expected %v", firstShardCount, actual, expected)
		}
	}
}

func TestStreamDeliversBothSidesOfACut(t *testing.T) {
	t.Parallel()
	var failure error
	if len(countStreamedShards(t, 2)) < 2 {
		failure = errors.New("the stream has no entry of two shards, although the client reaches a node that serves them")
	}
	expectedfailure.Require(t, "clients12-4", failure)
}
