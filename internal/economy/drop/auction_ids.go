package drop

import (
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/objectid"
)

// appendAuctionRegions appends the regions that take part.
func (d *Definition) appendAuctionRegions(regions []topology.RegionID, layout topology.Layout) []topology.RegionID {
	for region := range topology.RegionID(len(layout)) {
		if d.Options.IncludesRegion(region) {
			regions = append(regions, region)
		}
	}
	return regions
}

// GetAuctionListingID spreads the auctioned copies over the regions that take part, then over shards.
func (d *Definition) GetAuctionListingID(worldLayout topology.Layout, copyIndex int) uint64 {
	layout := d.getLayout(worldLayout)
	regions := d.appendAuctionRegions(make([]topology.RegionID, 0, topology.MaxRegionCount), layout)
	region, indexInRegion, sequenceIndex := regions[copyIndex%len(regions)], copyIndex/len(regions), copyIndex
	if d.numbersAuctionsPerShard {
		sequenceIndex = indexInRegion / layout[region].ShardCount
	}
	return d.buildAuctionID(topology.NewShardID(region, (indexInRegion+d.getRotation()+1)%layout[region].ShardCount), sequenceIndex)
}

// buildAuctionID takes a sequenceIndex below countAuctionSequences.
func (d *Definition) buildAuctionID(shard topology.ShardID, sequenceIndex int) uint64 {
	sequence := d.firstAuctionSequence + uint64(sequenceIndex)
	if d.hasOddAuctionIDs {
		sequence = (sequence + uint64(sequenceIndex)) | 1
	}
	return objectid.NewDropAuction(shard, topology.GetObjectCreator(d.ID), sequence)
}

// countAuctionSequences returns how many different sequence numbers the IDs of the auctions have.
func (d *Definition) countAuctionSequences(worldLayout topology.Layout) (sequenceCount int) {
	auctionCount, layout := int(d.Terms.AuctionCount), d.getLayout(worldLayout)
	if !d.numbersAuctionsPerShard {
		return auctionCount
	}
	regions := d.appendAuctionRegions(nil, layout)
	for firstCopyIndex, region := range regions[:min(len(regions), auctionCount)] {
		lastIndexInRegion := (auctionCount - 1 - firstCopyIndex) / len(regions)
		sequenceCount = max(sequenceCount, lastIndexInRegion/layout[region].ShardCount+1)
	}
	return sequenceCount
}
