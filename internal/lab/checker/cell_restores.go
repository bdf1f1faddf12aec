package checker

import (
	"cmp"
	"maps"
	"slices"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/lab/history"
)

// A restored shard skips versions, and renews the serials and secrets of the drops that existed at its restore.

// countRestores returns how often the shard of objectID was restored between two times.
func (c *checker) countRestores(objectID uint64, after, before hlc.Timestamp) (count int) {
	for _, restore := range c.history.CellRestores {
		if after <= restore.At && restore.At <= before && slices.Contains(restore.Shards, topology.GetObjectCreator(objectID)) {
			count++
		}
	}
	return count
}

// areSeedHashesExplained reports whether each seed_hash of a draw but one follows a restore of its own, which has preceded the publication of the seed.
func (c *checker) areSeedHashesExplained(id uint64, target *drop) bool {
	revealedAt := cmp.Or(target.draw.firstReveal.Completed, unbounded)
	for index, shownAt := range slices.Sorted(maps.Values(target.draw.seedHashes)) {
		if c.countRestores(id, target.creation.Invoked, min(shownAt, revealedAt)) < index {
			return false
		}
	}
	return true
}

// mayRenewAuctionSerial reports whether the shard of listingID was restored after the creation of target, and has issued serial.
func (c *checker) mayRenewAuctionSerial(target *drop, listingID, serial uint64) bool {
	return topology.GetObjectCreator(serial) == topology.GetObjectCreator(listingID) && c.countRestores(listingID, target.creation.Invoked, unbounded) > 0
}

// mayRenewSerial reports whether a restore lies between the creation of target and the end of purchase, and the serial's issuer may have sold the copy.
// That is a shard of a region that sells the drop: a restored one, or one to which a restored one of such a region has donated copies.
func (c *checker) mayRenewSerial(target *drop, purchase operation) bool {
	isSeller := func(shard topology.ShardID) bool {
		return int(shard.Region()) < len(c.layout) && (len(target.terms.Regions) == 0 || slices.Contains(target.terms.Regions, c.layout[shard.Region()].Name))
	}
	return isSeller(topology.GetObjectCreator(purchase.Response.Serial)) && slices.ContainsFunc(c.history.CellRestores, func(restore history.CellRestore) bool {
		return target.creation.Invoked <= restore.At && restore.At <= purchase.Completed && slices.ContainsFunc(restore.Shards, isSeller)
	})
}
