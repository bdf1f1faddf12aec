package search

import (
	"github.com/sulvane/sunreach/internal/base/topology"
)

const bitsPerWord = 64

// shardNumbering numbers a world's shards from zero.
type shardNumbering struct {
	shardMap topology.ShardMap
	// firstNumbers has the number of each region's first shard.
	firstNumbers [topology.MaxRegionCount]uint
}

func newShardNumbering(layout topology.Layout) shardNumbering {
	numbering := shardNumbering{shardMap: layout.GetShardMap()}
	for region := 1; region < len(layout); region++ {
		numbering.firstNumbers[region] = numbering.firstNumbers[region-1] + uint(layout[region-1].ShardCount)
	}
	return numbering
}

func (n *shardNumbering) getNumber(shard topology.ShardID) uint {
	return n.firstNumbers[shard.Region()] + uint(shard.Index())
}

func (n *shardNumbering) getOwnerNumber(listingID uint64) uint {
	return n.getNumber(n.shardMap.GetObjectShard(listingID))
}

// shardSet is an exact set of shard numbers, which allocates only for those from 64 on.
// The zero value is empty. A copy shares otherWords with the original.
type shardSet struct {
	firstWord  uint64
	otherWords *[]uint64
}

func (s *shardSet) listOtherWords() []uint64 {
	if s.otherWords == nil {
		return nil
	}
	return *s.otherWords
}

func (s *shardSet) getWord(index uint) uint64 {
	if index == 0 {
		return s.firstWord
	}
	if words := s.listOtherWords(); index <= uint(len(words)) {
		return words[index-1]
	}
	return 0
}

func (s *shardSet) findOrCreateWord(index uint) *uint64 {
	if index == 0 {
		return &s.firstWord
	}
	if s.otherWords == nil {
		s.otherWords = new([]uint64)
	}
	if missingCount := int(index) - len(*s.otherWords); missingCount > 0 {
		*s.otherWords = append(*s.otherWords, make([]uint64, missingCount)...)
	}
	return &(*s.otherWords)[index-1]
}

func (s *shardSet) contains(number uint) bool {
	return s.getWord(number/bitsPerWord)&(1<<(number%bitsPerWord)) != 0
}

func (s *shardSet) add(number uint) {
	*s.findOrCreateWord(number / bitsPerWord) |= 1 << (number % bitsPerWord)
}

// addRange adds count numbers from first on.
func (s *shardSet) addRange(first, count uint) {
	for count > 0 {
		bitCount := min(count, bitsPerWord-first%bitsPerWord)
		*s.findOrCreateWord(first / bitsPerWord) |= (1<<bitCount - 1) << (first % bitsPerWord)
		first, count = first+bitCount, count-bitCount
	}
}

func (s *shardSet) addSet(other *shardSet) {
	s.firstWord |= other.firstWord
	for index, word := range other.listOtherWords() {
		*s.findOrCreateWord(uint(index + 1)) |= word
	}
}

func (s *shardSet) remove(number uint) {
	*s.findOrCreateWord(number / bitsPerWord) &^= 1 << (number % bitsPerWord)
}

func (s *shardSet) removeAll() {
	s.firstWord = 0
	clear(s.listOtherWords())
}

func (s *shardSet) intersects(other *shardSet) bool {
	if s.firstWord&other.firstWord != 0 {
		return true
	}
	for index, word := range s.listOtherWords() {
		if word&other.getWord(uint(index+1)) != 0 {
			return true
		}
	}
	return false
}
