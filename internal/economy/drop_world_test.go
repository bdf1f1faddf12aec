package economy_test

import (
	"slices"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

var southShard = topology.NewShardID(2, 0)

// repeatIfTargetIsAbsent does what the engine does for a write whose shard asks a drop's creator.
func (w *world) repeatIfTargetIsAbsent(player, key, text string) {
	request, _ := w.translateWrite(player, key, text)
	shard, result := w.byID[w.layout.GetShardMap().GetPlayerShard(request.Player)], w.results[request.Key]
	lookup := shard.leader.reader.PrepareDropLookup(result.GetLookupTarget())
	if lookup == nil {
		return
	}
	if response, _ := w.byID[lookup.Owner].leader.reader.Query(lookup.Query); lookup.IsAbsent(response) {
		shard.builder.AddCommandWithAbsentTarget(request.Append(nil), nil)
		shard.queuedKeys = append(shard.queuedKeys, request.Key)
		w.runUntilIdle()
	}
}

// stopRegion makes the shards of region apply no entry until restart. Their messages stay queued.
func (w *world) stopRegion(region topology.RegionID) (restart func()) {
	all := w.shards
	w.isolateRegion(region, true)
	w.shards = slices.DeleteFunc(slices.Clone(all), func(shard *testShard) bool { return shard.id.Region() == region })
	return func() {
		for _, shard := range all {
			shard.wasDown = shard.wasDown || shard.id.Region() == region
		}
		w.shards = all
		w.restartLeaders()
		for _, shard := range all { // The first entry precedes every message.
			w.commitEntry(shard)
		}
		w.restartLeaders()
	}
}

// advanceWithEntries is advanceTime for shards that keep logging entries, as serving ones do.
func (w *world) advanceWithEntries(duration time.Duration) {
	for end := w.now.Add(duration); w.now < end; {
		w.now = min(end, w.now.Add(500*time.Millisecond))
		for _, shard := range w.shards {
			w.commitEntry(shard)
		}
		w.runUntilIdle()
	}
}

// getShardView returns one shard's own view of a drop.
func (w *world) getShardView(shard topology.ShardID, id uint64) *sunreachv1.Drop {
	response, _ := w.byID[shard].leader.reader.Query(&sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetDrop{GetDrop: &sunreachv1.GetDropRequest{DropId: id}}})
	return response.GetDrop()
}

// createSouthAuction creates a drop in region creator, with one auction of a minute in the south that has a bid of 10.
func (w *world) createSouthAuction(creator string) (id, auction uint64, bidder string) {
	id = w.requireWrite("ok", creator, createDropFormat, "regions: 'south' auction_count: 1 auction {starting_bid: 10} auction_duration_ms: 60000").Reference
	auction, bidder = w.getDrop(id).GetAuctionListingIds()[0], w.addPlayer(southShard, 10)
	w.requireWrite("ok", bidder, bidFormat, auction, 10)
	return id, auction, bidder
}
