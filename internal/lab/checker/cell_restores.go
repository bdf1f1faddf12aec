package checker

import (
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

// mayRenewSerial reports whether a restore lies between the creation of target and the end of purchase.
// Any shard may then have sold a copy that a restored one has donated.
func (c *checker) mayRenewSerial(target *drop, purchase history.Call) bool {
	return slices.ContainsFunc(c.history.CellRestores, func(restore history.CellRestore) bool {
		return target.creation.Invoked <= restore.At && restore.At <= purchase.Completed
	})
}
