package drop

import (
	"cmp"
	"maps"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

// A drop that has nothing left to do on a shard is dormant: the shard keeps only its record, and decodes that
// for a late request, message or read. Replicas evict at different times, so a rule that visits only the active
// drops must have no effect on one for which canBeDormant is true.

// dormantDrop has a drop's record, and what a load derives from other records.
type dormantDrop struct {
	record      string
	soldSerials []uint64
	opensAt     hlc.Timestamp
	// drawTimer prunes the entries of a settled draw.
	drawTimer flat.Handle
}

// auctionRange has the least and the greatest getAuctionKey of a drop's auctions. No two ranges overlap.
type auctionRange struct{ firstKey, lastKey, dropID uint64 }

// getAuctionKey omits the shard that has the auction, which leaves its creator and sequence number.
func getAuctionKey(listingID uint64) uint64 {
	return listingID - topology.NewObjectID(topology.GetObjectCreator(listingID), 0)
}

// findAuctionRange returns the index of the first range that does not end before key.
func (r *registry) findAuctionRange(key uint64) int {
	index, _ := slices.BinarySearchFunc(r.auctionRanges, key, func(candidate auctionRange, key uint64) int { return cmp.Compare(candidate.lastKey, key) })
	return index
}

// indexDrop adds a drop that the shard has not heard of to the indexes that include the dormant ones.
func (r *registry) indexDrop(added *Drop) {
	index, _ := slices.BinarySearch(r.ids, added.ID)
	r.ids = slices.Insert(r.ids, index, added.ID)
	if id, exists := r.idsByDigest.Get(added.creationDigest); added.creationDigest != 0 && (!exists || added.ID < id) {
		r.idsByDigest.Set(added.creationDigest, added.ID)
	}
	if count := added.countAuctionSequences(r.Layout); count > 0 {
		keys := auctionRange{getAuctionKey(added.buildAuctionID(r.Shard, 0)), getAuctionKey(added.buildAuctionID(r.Shard, count-1)), added.ID}
		r.auctionRanges = slices.Insert(r.auctionRanges, r.findAuctionRange(keys.firstKey), keys)
	}
	if !added.defersAuctions && added.Options.AnnouncesAt != 0 {
		added.visitAuctions(r.Shard, r.Layout, func(_ int, id uint64) { r.undeferredAuctionIDs = append(r.undeferredAuctionIDs, id) })
	}
}

func (r *registry) activateDrop(target *Drop) {
	r.byID[target.ID] = target
	for copyIndex := range int(target.Terms.AuctionCount) {
		r.byListingID[target.GetAuctionListingID(r.Layout, copyIndex)] = target
	}
}

// Find returns the drop with id, or nil. The pointer is valid until the next checkpoint begins.
func (r *registry) Find(id uint64) *Drop {
	if target := r.byID[id]; target != nil {
		return target
	}
	dormant, exists := r.dormant[id]
	if !exists {
		return nil
	}
	decoder := wire.NewDecoder([]byte(dormant.record))
	target := r.decodeDrop(&decoder)
	if target.soldSerials = dormant.soldSerials; target.Draw != nil {
		target.Draw.timer = dormant.drawTimer
	}
	delete(r.dormant, id)
	r.activateDrop(target)
	return target
}

// findByAuction returns the drop that auctions listingID, or nil.
func (r *registry) findByAuction(listingID uint64) *Drop {
	if target := r.byListingID[listingID]; target != nil {
		return target
	}
	key := getAuctionKey(listingID)
	if index := r.findAuctionRange(key); index < len(r.auctionRanges) && r.auctionRanges[index].firstKey <= key {
		r.Find(r.auctionRanges[index].dropID)
	}
	return r.byListingID[listingID]
}

// ListActiveIDs returns the IDs of the drops that are not dormant, in ascending order.
func (r *registry) ListActiveIDs() []uint64 { return slices.Sorted(maps.Keys(r.byID)) }

func (r *registry) canBeDormant(target *Drop) bool {
	hasTimer := target.timer != 0 || target.scheduleTimer != 0 || target.isHidden && target.Phase < PhaseClosed
	hasWaiters := len(target.queue.requests) > 0 || len(target.Stock.ListWaiters()) > 0
	isDrawing := target.Draw != nil && target.Draw.stage < stageSettled
	return !hasTimer && !hasWaiters && !isDrawing && !r.isSelling(target) && target.activeSince <= r.Clock.Now && !target.isDirty
}

// EvictDormantDrops runs between entries, after a load and after a checkpoint has begun.
func (m *Module) EvictDormantDrops() {
	if m.deadlines != m.openTime {
		return
	}
	previousCount := len(m.byID)
	for id, target := range m.byID {
		if !m.canBeDormant(target) {
			continue
		}
		m.settingBuffer = target.appendState(m.settingBuffer[:0])
		evicted := dormantDrop{record: string(m.settingBuffer), soldSerials: target.soldSerials, opensAt: target.Terms.OpensAt}
		if target.Draw != nil {
			evicted.drawTimer = target.Draw.timer
		}
		m.dormant[id] = evicted
		delete(m.byID, id)
	}
	if len(m.byID) < previousCount { // A map does not shrink.
		active := m.byID
		m.byID, m.byListingID = map[uint64]*Drop{}, map[uint64]*Drop{}
		for _, target := range active {
			m.activateDrop(target)
		}
	}
}

// FindLatestCreated returns the last to open of the drops that this shard created and that open by limit, or zeros.
func (r *registry) FindLatestCreated(limit hlc.Timestamp) (dropID uint64, opensAt hlc.Timestamp) {
	for _, id := range r.listCreatedIDs() {
		candidate := r.dormant[id].opensAt
		if active := r.byID[id]; active != nil {
			candidate = active.Terms.OpensAt
		}
		if candidate <= limit && candidate >= opensAt {
			dropID, opensAt = id, candidate
		}
	}
	return dropID, opensAt
}
