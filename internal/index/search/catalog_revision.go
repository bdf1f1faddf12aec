package search

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// AppendCatalogRevision appends to a payload an item with the revision of its shard's catalog. An Index of cluster version 3 rejects it.
func AppendCatalogRevision(payload []byte, revision uint64) []byte {
	payload, bodyOffset := beginItem(payload, itemCatalogRevision)
	return finishItem(binary.LittleEndian.AppendUint64(payload, revision), bodyOffset)
}

// appendCatalogRevision appends the shard's revision, if it has published one. c may be nil.
func (c *shardContents) appendCatalogRevision(payload []byte) []byte {
	if c == nil || !c.hasCatalogRevision {
		return payload
	}
	return AppendCatalogRevision(payload, c.catalogRevision)
}

// putCatalogRevision needs both locks. A restore can lower a shard's revision.
func (x *Index) putCatalogRevision(shard topology.ShardID, revision uint64) {
	contents, latest := x.findShard(shard), &x.catalogRevisions[shard.Region()]
	isLowered := revision < contents.catalogRevision
	contents.catalogRevision, contents.hasCatalogRevision = revision, true
	if *latest = max(*latest, revision); !isLowered {
		return
	}
	*latest = 0
	for _, other := range x.shardIDs {
		if other.Region() == shard.Region() {
			*latest = max(*latest, x.findShard(other).catalogRevision)
		}
	}
}

// findNewerCatalogRegions returns the regions with a shard whose catalog is newer than assets. The caller holds the lock.
func (x *Index) findNewerCatalogRegions(assets *catalog.Catalog) (regions topology.RegionSet) {
	for region, revision := range &x.catalogRevisions {
		if revision > assets.GetRevision() {
			regions = regions.With(topology.RegionID(region))
		}
	}
	return regions
}
