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
	listedDrops := page.GetDrops()
	rows := make([]*sunreachv1.ReadResponse, len(listedDrops))
	for index, listed := range listedDrops {
		group.Go(func() { rows[index] = r.readPageRow(ctx, listed.GetDropId()) })
	}
	group.Wait()
	page.Drops = nil
	var covered token.Token
	for index, row := range rows {
		if listed := listedDrops[index]; row.GetDrop() == nil {
			page.UnavailableDrops = append(page.UnavailableDrops, omitProgress(listed))
			if creatorRegion := topology.GetObjectRegion(listed.GetDropId()); int(creatorRegion) < len(layout) {
				addMissingRegion(page, layout[creatorRegion].Name)
			}
			continue
		}
		page.Drops = append(page.Drops, row.GetDrop())
		covered.Merge(parseShardToken(row))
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

// readPageRow returns a response without a drop if the creator of id does not answer.
func (r *Reader) readPageRow(ctx context.Context, id uint64) *sunreachv1.ReadResponse {
	ctx, cancel := context.WithTimeout(ctx, pageRowTimeout)
	defer cancel()
	response, _ := r.ReadNodeDrop(ctx, buildGetDropRequest(id)) // The page names the creator's region instead.
	return response
}

// omitProgress returns what view, that of any shard, may show. Its counts could be below those that the creator has shown, or above its next.
func omitProgress(view *sunreachv1.Drop) *sunreachv1.Drop {
	state := view.GetState()
	if state != "paused" && state != "closed" && state != "cancelled" {
		state = "unknown"
	}
	return &sunreachv1.Drop{
		DropId: view.GetDropId(), State: state, Terms: view.GetTerms(), AuctionListingIds: view.GetAuctionListingIds(),
		Unannounced: view.GetUnannounced(), ControlVersion: view.GetControlVersion(), Stale: true,
	}
}
