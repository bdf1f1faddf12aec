package search

import "github.com/sulvane/sunreach/internal/base/topology"

const (
	bitsPerWord = 64
	// shardSetBitCount is one cache line.
	shardSetBitCount = 512
	// regionBitStride gives each shard a bit of its own in up to five regions of up to that many shards.
	regionBitStride = 102
)

// shardSet is a set of shards that may have false members, which cost a search time but change no result.
type shardSet [shardSetBitCount / bitsPerWord]uint64

func (s *shardSet) add(shard topology.ShardID) {
	number := (uint(shard.Region())*regionBitStride + uint(shard.Index())) % shardSetBitCount
	s[number/bitsPerWord] |= 1 << (number % bitsPerWord)
}

func (s *shardSet) addAll(other *shardSet) {
	for index, word := range other {
		s[index] |= word
	}
}

func (s *shardSet) intersects(other *shardSet) bool {
	var common uint64
	for index, word := range other {
		common |= s[index] & word
	}
	return common != 0
}

// bitSet is an exact set of small numbers. The zero value is empty.
type bitSet []uint64

func (s *bitSet) add(number uint) {
	if missingCount := int(number/bitsPerWord) + 1 - len(*s); missingCount > 0 {
		*s = append(*s, make([]uint64, missingCount)...)
	}
	(*s)[number/bitsPerWord] |= 1 << (number % bitsPerWord)
}

func (s bitSet) contains(number uint) bool {
	return number/bitsPerWord < uint(len(s)) && s[number/bitsPerWord]&(1<<(number%bitsPerWord)) != 0
}
