package dropquery

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/virtualtime"
)

type readShardFunc = func(context.Context, topology.ShardID, *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error)

// newVersion3Reader returns a reader in a world of format.Version3 without cells, so it asks only the shards of buckets and auctions.
func newVersion3Reader(readShard readShardFunc) *Reader {
	world := &topology.World{ClusterVersion: format.Version3, Regions: dropTestLayout}
	reader := &Reader{Node: Node{
		ReadShard: readShard, GetWorld: func() *topology.World { return world }, GetCellTime: time.Now, IsTimeConfirmed: func() bool { return true },
	}}
	reader.ReadRegionDrop, reader.ReadNodeDrop = reader.ReadDrop, reader.ReadDrop
	return reader
}

// runWithServingVersions runs body once for each cluster version that serves requests.
func runWithServingVersions(t *testing.T, body func(*testing.T, format.Version)) {
	for version := format.OldestServing; version <= format.Latest; version++ {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) { body(t, version) })
	}
}

// newReaderAt is newVersion3Reader for a world and shards of version.
func newReaderAt(version format.Version, readShard readShardFunc) *Reader {
	reader := newVersion3Reader(func(ctx context.Context, id topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
		response, err := readShard(ctx, id, request)
		if drop := response.GetDrop(); drop != nil {
			drop.ShardTracksConfirmations = version >= format.Version4
		}
		return response, err
	})
	reader.GetWorld().ClusterVersion = version
	return reader
}

func newDropResponse(soldCounts ...uint32) *sunreachv1.ReadResponse {
	drop := &sunreachv1.Drop{Terms: &sunreachv1.CreateDrop{StockCount: 10}}
	for index, soldCount := range soldCounts {
		drop.SoldCount += soldCount
		drop.Buckets = append(drop.Buckets, &sunreachv1.DropBucket{Shard: uint32(index + 1), SoldCount: soldCount})
	}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: drop}}
}

// Shard 0 created the drop. The bucket on shard 1 has sold two copies, and the
// one on shard 2 is unreachable.
func TestGetDropWaitsForReportsOfEarlierSales(t *testing.T) {
	runWithServingVersions(t, func(t *testing.T, version format.Version) {
		for laggingReadCount, expected := range map[int]string{0: "2 false true", 3: "2 false true", 1000: "0 true true"} {
			virtualtime.RunTest(t, func(t *testing.T) {
				reader := newReaderAt(version, func(_ context.Context, id topology.ShardID, _ *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
					if id == 2 {
						return nil, errors.New("shard 2 is unreachable")
					}
					if id == 0 && laggingReadCount > 0 {
						laggingReadCount--
						return newDropResponse(0, 0), nil
					}
					return newDropResponse(2, 0), nil
				})
				response, err := reader.ReadDrop(t.Context(), &sunreachv1.ReadRequest{
					Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: 1}},
				})
				if err != nil {
					t.Fatal(err)
				}
				drop := response.GetDrop()
				if actual := fmt.Sprint(drop.GetSoldCount(), drop.GetBuckets()[0].GetStale(), drop.GetBuckets()[1].GetStale()); actual != expected {
					t.Errorf("sold count and stale flags = %q, expected %q", actual, expected)
				}
			})
		}
	})
}

// The creator's clocks are behind those of the node's region, whose shards may have sold copies.
func TestDropReadDoesNotPrecedeTheTimeOfItsRegion(t *testing.T) {
	for name, testCase := range map[string]struct {
		state                        string
		isUnannounced, isMarkedStale bool
		scheduleOffset               time.Duration
		expected                     string
	}{
		"before the opening":          {"scheduled", false, false, 50 * time.Millisecond, "code= stale=false"},
		"marked by the creator":       {"scheduled", false, true, time.Second, "code= stale=true"},
		"after the opening":           {"scheduled", false, false, -time.Millisecond, "code= stale=true"},
		"open":                        {"open", false, false, -time.Millisecond, "code= stale=false"},
		"before the announcement":     {"scheduled", true, false, 50 * time.Millisecond, "code= stale=false"},
		"after the announcement":      {"scheduled", true, false, -time.Millisecond, "code=unavailable stale=false"},
		"paused":                      {"paused", true, false, -time.Millisecond, "code=unavailable stale=false"},
		"cancelled while unannounced": {"cancelled", true, false, -time.Millisecond, "code= stale=false"},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			scheduledAt := time.Now().Add(testCase.scheduleOffset).UnixMicro()
			response := readDropAsPlayer(t, &sunreachv1.Drop{
				State: testCase.state, Unannounced: testCase.isUnannounced, Stale: testCase.isMarkedStale,
				Terms: &sunreachv1.CreateDrop{OpensAt: scheduledAt, AnnouncesAt: scheduledAt},
			})
			if actual := fmt.Sprintf("code=%s stale=%t", response.GetError().GetCode(), response.GetDrop().GetStale()); actual != testCase.expected {
				t.Errorf("%s: the response has %s, expected %s", name, actual, testCase.expected)
			}
		})
	}
}

func TestOnlyAConfirmedTimeShowsThatAnAnnouncementIsDue(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		view           *sunreachv1.ReadResponse
		confirmedCodes [2]string
	}{
		"due":       {newHiddenDropResponse("scheduled", 1), [2]string{"unavailable", "unavailable"}},
		"not due":   {newHiddenDropResponse("scheduled", math.MaxInt64), [2]string{"", "drop_not_found"}},
		"cancelled": {newHiddenDropResponse("cancelled", 1), [2]string{"", "drop_not_found"}},
		"unused":    {newErrorResponse("drop_not_found"), [2]string{"drop_not_found", "drop_not_found"}},
	} {
		readShard := func(_ context.Context, _ topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
			if request.GetGetDrop() == nil {
				return newErrorResponse("drop_not_found"), nil
			}
			return testCase.view, nil
		}
		for isConfirmed, expected := range map[bool][2]string{true: testCase.confirmedCodes, false: {"unavailable", "unavailable"}} {
			reader := newVersion3Reader(readShard)
			reader.IsTimeConfirmed = func() bool { return isConfirmed }
			drop, dropErr := reader.ReadDropForPlayer(t.Context(), &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{}}})
			entries, entriesErr := reader.ReadFirstEntryPage(t.Context(), &sunreachv1.ReadRequest{})
			if actual := [2]string{drop.GetError().GetCode(), entries.GetError().GetCode()}; actual != expected || dropErr != nil || entriesErr != nil {
				t.Errorf("%s, is_confirmed=%t: got codes %q and errors %v, expected %q", name, isConfirmed, actual, errors.Join(dropErr, entriesErr), expected)
			}
			const expectedMessage = "this node has not confirmed its time, and cannot answer for drop_id=0 yet"
			if !isConfirmed && (drop.GetError().GetMessage() != expectedMessage || !proto.Equal(drop, entries)) {
				t.Errorf("%s: got {%v} and {%v}, expected message=%q", name, drop, entries, expectedMessage)
			}
		}
	}
}

func TestOnlyPlayersGetDropNotFoundForTheEntriesOfAnUnannouncedDrop(t *testing.T) {
	t.Parallel()
	runWithServingVersions(t, func(t *testing.T, version format.Version) {
		for expectedCode, draw := range map[string]*sunreachv1.Draw{"draw_not_decided": {}, "": {Seed: []byte{1}}} {
			reader := newReaderAt(version, func(_ context.Context, _ topology.ShardID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
				if request.GetGetDrop() == nil {
					return newErrorResponse("drop_not_found"), nil
				}
				view := newHiddenDropResponse("closed", math.MaxInt64)
				view.GetDrop().Draw = draw
				return view, nil
			})
			response, err := reader.ReadFirstEntryPageForService(t.Context(), &sunreachv1.ReadRequest{})
			if err != nil || response.GetError().GetCode() != expectedCode || (response.GetDrawEntryPage() != nil) != (expectedCode == "") {
				t.Errorf("a service got {%v} and error=%v, expected code=%q", response, err, expectedCode)
			}
			if response, err := reader.ReadFirstEntryPage(t.Context(), &sunreachv1.ReadRequest{}); err != nil || !isDropNotFound(response) {
				t.Errorf("a player got {%v} and error=%v, expected drop_not_found", response, err)
			}
		}
	})
}

func TestEntryPageIsNotReportedMissingAfterConcurrentAnnouncement(t *testing.T) {
	t.Parallel()
	runWithServingVersions(t, func(t *testing.T, version format.Version) {
		for expectedCode, view := range map[string]*sunreachv1.ReadResponse{
			"draw_not_decided":   {Result: &sunreachv1.ReadResponse_Drop{Drop: &sunreachv1.Drop{State: "open"}}},
			"region_unreachable": newErrorResponse("region_unreachable"),
		} {
			responses := []*sunreachv1.ReadResponse{newErrorResponse("drop_not_found"), view, newErrorResponse("draw_not_decided")}
			reader := newReaderAt(version, func(context.Context, topology.ShardID, *sunreachv1.ReadRequest) (next *sunreachv1.ReadResponse, _ error) {
				next, responses = responses[0], responses[1:]
				return next, nil
			})
			if response, err := reader.ReadFirstEntryPage(t.Context(), &sunreachv1.ReadRequest{}); err != nil || response.GetError().GetCode() != expectedCode {
				t.Errorf("got response {%v} and error %v, expected code=%s", response, err, expectedCode)
			}
		}
	})
}

func newErrorResponse(code string) *sunreachv1.ReadResponse {
	return &sunreachv1.ReadResponse{Error: &sunreachv1.Error{Code: code}}
}

func newHiddenDropResponse(state string, announcesAt int64) *sunreachv1.ReadResponse {
	hidden := &sunreachv1.Drop{State: state, Unannounced: true, Terms: &sunreachv1.CreateDrop{AnnouncesAt: announcesAt}}
	return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: hidden}}
}

// readDropAsPlayer reads a drop whose creator answers with creatorView after 100 ms.
func readDropAsPlayer(t *testing.T, creatorView *sunreachv1.Drop) *sunreachv1.ReadResponse {
	reader := newVersion3Reader(func(context.Context, topology.ShardID, *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
		time.Sleep(100 * time.Millisecond)
		return &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Drop{Drop: proto.CloneOf(creatorView)}}, nil
	})
	if !creatorView.GetUnannounced() {
		reader.announcedIDs.Store(uint64(1), nil)
	}
	response, err := reader.ReadDropForPlayer(t.Context(), &sunreachv1.ReadRequest{
		Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: 1}},
	})
	if err != nil {
		t.Fatal(err)
	}
	return response
}
