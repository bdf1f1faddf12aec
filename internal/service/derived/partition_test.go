package derived

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/test/bufconn"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/routing"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
	"github.com/sulvane/sunreach/internal/index/search"
	"github.com/sulvane/sunreach/internal/service/feed"
)

const (
	testCellNodeCount = 3
	testEntryInterval = 20 * time.Millisecond
	// maxFeedDelay covers an entry, a flush and the two hops to a partition.
	maxFeedDelay = 70 * time.Millisecond
)

// partitionedRegion runs the Services of one region with their real feeds and relays, in virtual time. Its first cell has the only shard.
type partitionedRegion struct {
	t         *testing.T
	world     atomic.Pointer[topology.World]
	nodes     map[topology.NodeID]*Service
	listeners sync.Map
	// blockedFeeds has the nodes that receive no feed. Their relays work.
	blockedFeeds sync.Map
	items        []*catalog.Asset

	mutex sync.Mutex
	// changes go into the next entry. listingIDs has the open listings of each item type, by price.
	changes       []byte
	listingIDs    map[string][]uint64
	lastListingID uint64
}

// blockableStream fails while isBlocked, if it carries a feed.
type blockableStream struct {
	net.Conn
	isFeed    atomic.Bool
	kindOnce  sync.Once
	isBlocked func() bool
}

func (s *blockableStream) Write(data []byte) (int, error) {
	s.kindOnce.Do(func() { s.isFeed.Store(streamKind(data[0]) == streamFeed) })
	return s.Conn.Write(data)
}

func (s *blockableStream) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if s.isFeed.Load() && s.isBlocked() {
		return 0, net.ErrClosed
	}
	return count, err
}

func startPartitionedRegion(t *testing.T) *partitionedRegion {
	r := &partitionedRegion{t: t, nodes: map[topology.NodeID]*Service{}, listingIDs: map[string][]uint64{}}
	r.items = slices.DeleteFunc(catalog.GetDefault().ListChangedAssets(nil), func(asset *catalog.Asset) bool { return asset.Kind == catalog.KindCurrency })
	r.world.Store(&topology.World{ClusterVersion: format.Latest, Regions: topology.Layout{{Name: "east", ShardCount: 1}}})
	r.addCell(0)
	r.addCell()
	replicas, index := []*Service{r.nodes[1], r.nodes[2], r.nodes[3]}, uint64(1)
	for _, replica := range replicas {
		if err := replica.mirror.Receive(feed.Update{Kind: feed.KindSnapshot, Position: feed.Position{Index: index, Timestamp: hlc.FromTime(time.Now())}}); err != nil {
			t.Fatal(err)
		}
	}
	go runPeriodically(t.Context(), testEntryInterval, func(now time.Time) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, replica := range replicas {
			if err := replica.mirror.Publish(0, index, feed.Position{Index: index + 1, Timestamp: hlc.FromTime(now)}, r.changes); err != nil {
				t.Error(err)
			}
		}
		r.changes, index = nil, index+1
	})
	for _, item := range r.items {
		r.addListing(item)
	}
	time.Sleep(time.Second + time.Millisecond)
	return r
}

func (r *partitionedRegion) addCell(shards ...topology.ShardID) {
	world, cell := r.world.Load().Clone(), topology.Cell{Shards: shards}
	for offset := range testCellNodeCount {
		cell.Nodes = append(cell.Nodes, topology.Node{ID: topology.NodeID(1 + len(r.nodes) + offset)})
		r.listeners.Store(cell.Nodes[offset].ID, bufconn.Listen(1<<20))
	}
	world.Cells = append(world.Cells, cell)
	r.world.Store(world)
	for _, node := range cell.Nodes {
		r.nodes[node.ID] = New(world.Regions, catalogBackend{assets: catalog.GetDefault()}, slog.New(slog.DiscardHandler))
		isBlocked := func() bool {
			_, exists := r.blockedFeeds.Load(node.ID)
			return exists
		}
		r.t.Cleanup(r.nodes[node.ID].Start(feed.Config{
			Node: node.ID, GetWorld: r.world.Load, GetUnreachableRegions: func() topology.RegionSet { return 0 },
			Listener: r.getListener(node.ID), Logger: slog.New(slog.DiscardHandler),
			Dial: func(ctx context.Context, target topology.NodeID) (net.Conn, error) {
				stream, err := r.getListener(target).DialContext(ctx)
				return &blockableStream{Conn: stream, isBlocked: isBlocked}, err
			},
		}))
	}
}

func (r *partitionedRegion) getListener(node topology.NodeID) *bufconn.Listener {
	listener, _ := r.listeners.Load(node)
	return listener.(*bufconn.Listener)
}

// addListing returns a token that covers the new listing.
func (r *partitionedRegion) addListing(item *catalog.Asset) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastListingID++
	document, _ := (&sunreachv1.Listing{ListingId: r.lastListingID}).MarshalVT()
	r.changes = search.AppendListing(r.changes, &search.Listing{ID: r.lastListingID, Asset: item.ID, Currency: 1, UnitPrice: 1, Document: document})
	r.listingIDs[item.Name] = append(r.listingIDs[item.Name], r.lastListingID)
	return token.Format(0, int64(hlc.FromTime(time.Now()))+1)
}

// removeListing removes the oldest listing of item, and returns a token that covers that.
func (r *partitionedRegion) removeListing(item *catalog.Asset) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.changes, r.listingIDs[item.Name] = search.AppendRemoval(r.changes, r.listingIDs[item.Name][0], item.ID), r.listingIDs[item.Name][1:]
	return token.Format(0, int64(hlc.FromTime(time.Now()))+1)
}

func (r *partitionedRegion) findPartitionNode(item *catalog.Asset) topology.NodeID {
	nodes := routing.ListPartitionNodes(r.world.Load(), 0)
	return nodes[routing.GetAssetPartition(item.Name, len(nodes))]
}

// findItemOfAnotherPartition returns an item type that the partition of item lacks.
func (r *partitionedRegion) findItemOfAnotherPartition(item *catalog.Asset) *catalog.Asset {
	return r.items[slices.IndexFunc(r.items, func(other *catalog.Asset) bool { return r.findPartitionNode(other) != r.findPartitionNode(item) })]
}

// requireListings searches at the partition of item, and requires all of its listings within maxDuration. It returns the page's token.
func (r *partitionedRegion) requireListings(item *catalog.Asset, consistencyToken string, isRelayed bool, maxDuration time.Duration) string {
	r.t.Helper()
	outcome := answerSearches(r.t, r.nodes[r.findPartitionNode(item)], &sunreachv1.SearchListingsRequest{Assets: []string{item.Name}, ConsistencyToken: consistencyToken})[0]
	page := outcome.response.GetListingPage()
	if !slices.Equal(listPageIDs(page), r.listingIDs[item.Name]) || page == nil || len(page.GetMissingRegions()) > 0 ||
		outcome.response.GetRelayed() != isRelayed || outcome.duration > maxDuration || outcome.hasFallenBack {
		r.t.Fatalf("the search for %s has outcome=%+v, expected listings %v with relayed=%t within %v", item.Name, outcome, r.listingIDs[item.Name], isRelayed, maxDuration)
	}
	return page.GetConsistencyToken()
}

func listPageIDs(page *sunreachv1.ListingPage) (ids []uint64) {
	for _, listing := range page.GetListings() {
		ids = append(ids, listing.GetListingId())
	}
	return ids
}

// requireOneCopyInPartitions requires that the partitions together have each listing once.
func (r *partitionedRegion) requireOneCopyInPartitions() {
	r.t.Helper()
	actualCount, expectedCount := uint64(0), 0
	for _, node := range routing.ListPartitionNodes(r.world.Load(), 0) {
		status := &sunreachv1.NodeStatus{}
		r.nodes[node].AddStatus(status)
		if actualCount += status.GetIndexedListingCount(); len(*r.nodes[node].partitionCopies.Load()) != 1 || !status.GetFeeds()[0].GetLoaded() {
			r.t.Errorf("node %d has %d copies and feeds=%v, expected one that is loaded", node, len(*r.nodes[node].partitionCopies.Load()), status.GetFeeds())
		}
	}
	for _, ids := range r.listingIDs {
		expectedCount += len(ids)
	}
	if int(actualCount) != expectedCount {
		r.t.Errorf("the partitions have %d listings, expected %d", actualCount, expectedCount)
	}
}

func TestQuietPartitionReachesFreshTokens(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		r := startPartitionedRegion(t)
		busy := r.items[0]
		for round := range 20 {
			change := []func(*catalog.Asset) string{r.addListing, r.removeListing}[round%2]
			r.requireListings(r.findItemOfAnotherPartition(busy), change(busy), false, maxFeedDelay)
			r.requireListings(busy, change(busy), false, maxFeedDelay)
		}
		r.requireOneCopyInPartitions()
	})
}

func TestPartitionsAtDifferentTimestampsGiveNoStalePage(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		r := startPartitionedRegion(t)
		behind := r.items[0]
		current, oldToken := r.findItemOfAnotherPartition(behind), r.requireListings(behind, "", false, 0)
		r.blockedFeeds.Store(r.findPartitionNode(behind), true)
		time.Sleep(200 * time.Millisecond)
		r.addListing(behind)
		r.removeListing(behind)
		// The token of the other partition's page covers the changes that this one lacks.
		newToken := r.requireListings(current, r.addListing(current), false, maxFeedDelay)
		r.requireListings(behind, newToken, true, 2*peerCheckInterval)
		r.requireListings(current, oldToken, false, 0)
		r.blockedFeeds.Clear()
		time.Sleep(time.Second)
		r.requireListings(behind, newToken, false, 0)
	})
}

func TestNewPartitionAnswersOnlyOnceLoaded(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		r := startPartitionedRegion(t)
		firstAdded := topology.NodeID(len(r.nodes) + 1)
		for offset := range topology.NodeID(testCellNodeCount) {
			r.blockedFeeds.Store(firstAdded+offset, true)
		}
		r.addCell()
		relayedCount := 0
		for _, item := range r.items {
			isAdded := r.findPartitionNode(item) >= firstAdded
			if r.requireListings(item, r.addListing(item), isAdded, maxFeedDelay); isAdded {
				relayedCount++
			}
		}
		if relayedCount == 0 || relayedCount == len(r.items) {
			t.Fatalf("%d of %d item types have moved, expected some", relayedCount, len(r.items))
		}
		r.blockedFeeds.Clear()
		time.Sleep(time.Second)
		for _, item := range r.items {
			r.requireListings(item, r.removeListing(item), false, maxFeedDelay)
		}
		r.requireOneCopyInPartitions()

		// Without the added cell, each partition has item types that its copy lacks.
		world := r.world.Load().Clone()
		world.Cells = world.Cells[:len(world.Cells)-1]
		r.world.Store(world)
		for _, item := range r.items {
			request := &sunreachv1.SearchListingsRequest{Assets: []string{item.Name}, ConsistencyToken: r.addListing(item)}
			if page := answerSearches(t, r.nodes[r.findPartitionNode(item)], request)[0].response.GetListingPage(); !slices.Equal(listPageIDs(page), r.listingIDs[item.Name]) {
				t.Fatalf("page = %v after the cell's removal, expected listings %v", page, r.listingIDs[item.Name])
			}
		}
		r.requireOneCopyInPartitions()
	})
}

func TestPartitionRelaysOtherSearchesTogether(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		r := startPartitionedRegion(t)
		own := r.items[0]
		other := r.findItemOfAnotherPartition(own)
		for name, request := range map[string]*sunreachv1.SearchListingsRequest{
			"everything": {}, "category": {Category: own.Category}, "name": {Name: own.Name}, "other_partition": {Assets: []string{other.Name}},
			"two_partitions": {Assets: []string{own.Name, other.Name}}, "invalid": {MinUnitPrice: math.MinInt64},
		} {
			expected := answerSearches(t, r.nodes[1], request)[0].response
			for _, outcome := range answerSearches(t, r.nodes[r.findPartitionNode(own)], slices.Repeat([]*sunreachv1.SearchListingsRequest{request}, 2*maxStageSize)...) {
				actual := outcome.response
				if isValid := name != "invalid"; !actual.GetRelayed() || outcome.hasFallenBack == isValid || (len(actual.GetListingPage().GetListings()) > 0) != isValid ||
					fmt.Sprint(listPageIDs(actual.GetListingPage()), actual.GetError()) != fmt.Sprint(listPageIDs(expected.GetListingPage()), expected.GetError()) {
					t.Fatalf("search %s has outcome=%+v, expected the relayed response {%v}", name, outcome, expected)
				}
			}
		}
	})
}

func TestUnknownItemTypeIsSentToEveryPartition(t *testing.T) {
	t.Parallel()
	const partitionCount = 5
	var tables partitionTables
	known := catalog.GetDefault().ListChangedAssets(nil)[0].ID
	for asset, expectedCounts := range map[catalog.AssetID][2]int{known: {partitionCount, 1}, math.MaxUint32: {partitionCount, partitionCount}} {
		for index, table := range []*partitionTable{new(partitionTables).getTable(nil, partitionCount), tables.getTable(catalog.GetDefault(), partitionCount)} {
			count := 0
			for partition := range partitionCount {
				if table.mayBelong(asset, partition) {
					count++
				}
			}
			if count != expectedCounts[index] {
				t.Errorf("asset=%d is in %d partitions of table %d, expected %d", asset, count, index, expectedCounts[index])
			}
		}
	}
}

func TestFiltersNeedAFinalizedUpgrade(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		r := startPartitionedRegion(t)
		world := r.world.Load().Clone()
		world.ClusterVersion = format.Version3
		r.world.Store(world)
		time.Sleep(time.Second)
		for id, node := range r.nodes {
			outcomes := answerSearches(t, node, &sunreachv1.SearchListingsRequest{Filters: []string{"level:5"}}, &sunreachv1.SearchListingsRequest{Locale: "de"}, &sunreachv1.SearchListingsRequest{})
			if outcomes[0].response.GetError().GetCode() != "upgrade_not_finalized" || outcomes[1].response.GetError().GetCode() != "upgrade_not_finalized" ||
				len(outcomes[2].response.GetListingPage().GetListings()) == 0 {
				t.Errorf("node %d has outcomes=%+v, expected two refusals and a page", id, outcomes)
			}
		}
	})
}
