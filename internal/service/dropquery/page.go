package dropquery

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/api/token"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// pageRowTimeout bounds the read of one drop of a page. It covers the wait for a bucket and for its report.
const pageRowTimeout = 3 * bucketTimeout

// lateDropStates has the states that a drop does not leave for an earlier one, in order.
var lateDropStates = []string{"closed", "sold_out", "cancelled"}

// dropProgress has the fields of a drop that never go back.
type dropProgress struct {
	version                                        uint64
	state                                          string
	soldCount, soldAuctionCount, endedAuctionCount uint32
	// draw is set once its winners are decided.
	draw *sunreachv1.Draw
}

// recordProgress adds drop to what the node has shown, and returns the sum.
func (r *Reader) recordProgress(drop *sunreachv1.Drop) dropProgress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	known := r.progress[drop.GetDropId()]
	known.version, known.soldCount = max(known.version, drop.GetVersion()), max(known.soldCount, drop.GetSoldCount())
	known.soldAuctionCount = max(known.soldAuctionCount, drop.GetSoldAuctionCount())
	known.endedAuctionCount = max(known.endedAuctionCount, drop.GetTerms().GetAuctionCount()-drop.GetOpenAuctionCount())
	if slices.Index(lateDropStates, drop.GetState()) >= slices.Index(lateDropStates, known.state) {
		known.state = drop.GetState()
	}
	if len(drop.GetDraw().GetSeed()) > 0 && drop.GetDraw().GetEntryCount() >= known.draw.GetEntryCount() {
		known.draw = drop.GetDraw()
	}
	if r.progress == nil {
		r.progress = map[uint64]dropProgress{}
	}
	r.progress[drop.GetDropId()] = known
	return known
}

// ReadPage answers list_drops on a node of region. It asks every cell, because a drop may not have left its creator's.
func (r *Reader) ReadPage(ctx context.Context, layout topology.Layout, region topology.RegionID, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	responses := make([][]*sunreachv1.ReadResponse, len(layout))
	var group panics.WaitGroup
	for id := range topology.RegionID(len(layout)) {
		shards := r.listCellShards(id)
		responses[id] = make([]*sunreachv1.ReadResponse, len(shards))
		for index, shard := range shards {
			group.Go(func() { responses[id][index] = r.readOptionalShard(ctx, shard, request) })
		}
	}
	group.Wait()
	ownIndex := slices.IndexFunc(responses[region], func(response *sunreachv1.ReadResponse) bool { return response.GetDropPage() != nil })
	if ownIndex < 0 { // The own region is required, so this read waits for a failover and returns the cause of a failure.
		response, err := r.ReadShard(ctx, topology.GetControlShard(region), request)
		if response.GetDropPage() == nil {
			return response, err
		}
		ownIndex, responses[region][0] = 0, response
	}
	result := responses[region][ownIndex]
	page := result.GetDropPage()
	for id, regionResponses := range responses {
		for _, response := range regionResponses {
			if response.GetDropPage() == nil {
				addMissingRegion(page, layout[id].Name)
			} else if response != result {
				mergeDropPage(page, response.GetDropPage(), int(cmp.Or(request.GetListDrops().GetPageSize(), protocol.DefaultDropPageSize)))
			}
		}
	}
	tokens := make([]string, len(page.GetDrops()))
	for index, listed := range page.GetDrops() {
		group.Go(func() { page.Drops[index], tokens[index] = r.readPageRow(ctx, region, listed) })
	}
	group.Wait()
	var covered token.Token
	for _, text := range tokens {
		parsed, _ := token.Parse(text) // A shard has formatted it.
		covered.Merge(parsed)
		result.ConsistencyToken = covered.String()
	}
	return result, nil
}

func addMissingRegion(page *sunreachv1.DropPage, name string) {
	if !slices.Contains(page.GetMissingRegions(), name) {
		page.MissingRegions = append(page.MissingRegions, name)
	}
}

// mergeDropPage adds the drops of other that page lacks. Both descend by ID, and a page token is the next page's first ID.
func mergeDropPage(page, other *sunreachv1.DropPage, pageSize int) {
	drops := slices.Concat(page.GetDrops(), other.GetDrops())
	slices.SortStableFunc(drops, func(a, b *sunreachv1.Drop) int { return cmp.Compare(b.GetDropId(), a.GetDropId()) })
	drops = slices.CompactFunc(drops, func(a, b *sunreachv1.Drop) bool { return a.GetDropId() == b.GetDropId() })
	var nextID uint64
	if len(drops) > pageSize {
		drops, nextID = drops[:pageSize], drops[pageSize].GetDropId()
	}
	for _, text := range []string{page.GetNextPageToken(), other.GetNextPageToken()} {
		id, _ := strconv.ParseUint(text, 10, 64) // An empty token gives zero.
		nextID = max(nextID, id)
	}
	if page.Drops = drops; nextID != 0 {
		page.NextPageToken = strconv.FormatUint(nextID, 10)
	}
}

// readPageRow completes listed, the view of one of listCellShards. If the creator does not
// answer, it returns what the region's bucket knows, and at least what this node has shown before.
func (r *Reader) readPageRow(ctx context.Context, region topology.RegionID, listed *sunreachv1.Drop) (row *sunreachv1.Drop, consistencyToken string) {
	request := buildGetDropRequest(listed.GetDropId())
	creatorContext, cancel := context.WithTimeout(ctx, pageRowTimeout)
	defer cancel()
	response, _ := r.ReadNodeDrop(creatorContext, request)
	if row = response.GetDrop(); row == nil {
		row = r.readRegionView(ctx, region, request, listed)
	}
	return r.raiseToProgress(row), response.GetConsistencyToken()
}
