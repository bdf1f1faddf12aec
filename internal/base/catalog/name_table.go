package catalog

import (
	"hash/maphash"
	"math/bits"
	"strings"
)

// nameTable finds an asset by its name in any letter case. It has no pointers, and
// a lookup in a large catalog has three cache misses, where a map of names had five.
type nameTable []nameSlot

type nameSlot struct {
	hashPrefix uint32
	// number is an index of the catalog's assets plus one, or zero in an empty slot.
	number uint32
}

// buildNameTable leaves over half of the slots empty.
func buildNameTable(assets []Asset) nameTable {
	table := make(nameTable, 1<<bits.Len(uint(2*len(assets))))
	mask := uint64(len(table) - 1)
	for index := range assets {
		hash := hashFoldedName(assets[index].Name)
		position := hash & mask
		for table[position].number != 0 {
			position = (position + 1) & mask
		}
		table[position] = nameSlot{uint32(hash >> 32), uint32(index + 1)}
	}
	return table
}

func hashFoldedName(name string) uint64 {
	// Unlike strings.ToLower, this does not allocate for a valid name.
	folded := append(make([]byte, 0, 64), name...)
	for index, character := range folded {
		if 'A' <= character && character <= 'Z' {
			folded[index] += 'a' - 'A'
		}
	}
	return maphash.Bytes(assetHashSeed, folded)
}

// findFoldedName returns the asset whose name differs from name at most in letter case, or nil.
func (c *Catalog) findFoldedName(name string) *Asset {
	hash, mask := hashFoldedName(name), uint64(len(c.byName)-1)
	for position := hash & mask; c.byName[position].number != 0; position = (position + 1) & mask {
		if slot := c.byName[position]; slot.hashPrefix == uint32(hash>>32) {
			if asset := &c.assets[slot.number-1]; asset.Name == name || strings.EqualFold(asset.Name, name) {
				return asset
			}
		}
	}
	return nil
}
