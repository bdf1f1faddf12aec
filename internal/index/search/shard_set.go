package search

import (
	"math"

	"github.com/sulvane/sunreach/internal/base/topology"
)

const bitsPerWord = 64

// shardNumbering numbers a world's shards from zero. A set of shards has a bit for each number.
type shardNumbering struct {
	shardMap topology.ShardMap
	// firstNumbers has the number of each region's first shard.
	firstNumbers [topology.MaxRegionCount]uint
	// regionWords has the set of each region's shards, without its trailing zero words.
	regionWords           [topology.MaxRegionCount][]uint64
	shardCount, wordCount uint
}

func newShardNumbering(layout topology.Layout) shardNumbering {
	numbering := shardNumbering{shardMap: layout.GetShardMap()}
	for region := range layout {
		numbering.firstNumbers[region] = numbering.shardCount
		numbering.shardCount += uint(layout[region].ShardCount)
		numbering.wordCount = (numbering.shardCount + bitsPerWord - 1) / bitsPerWord
		numbering.regionWords[region] = make([]uint64, numbering.wordCount)
		for number := numbering.firstNumbers[region]; number < numbering.shardCount; number++ {
			wordIndex, bit := locateShard(number)
			numbering.regionWords[region][wordIndex] |= bit
		}
	}
	return numbering
}

func (n *shardNumbering) getNumber(shard topology.ShardID) uint {
	return n.firstNumbers[shard.Region()] + uint(shard.Index())
}

func (n *shardNumbering) getOwnerNumber(listingID uint64) uint {
	return n.getNumber(n.shardMap.GetObjectShard(listingID))
}

// locateShard returns the bit of a shard number in a set.
func locateShard(number uint) (wordIndex uint, bit uint64) {
	return number / bitsPerWord, 1 << (number % bitsPerWord)
}

// getShardTag returns a hash of a shard number that is never zero.
func getShardTag(number uint) byte { return byte(1 + number%math.MaxUint8) }

func (n *shardNumbering) hasUniqueTags() bool { return n.shardCount <= math.MaxUint8 }
