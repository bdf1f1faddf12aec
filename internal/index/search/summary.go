package search

import (
	"bytes"
	"math"
)

// ranges has the least and the greatest values of some entries.
type ranges struct {
	// keys are in the order of the tree.
	keys                   keyRange
	minClosing, maxClosing int64
}

var emptyRanges = ranges{keyRange{maxKey, minKey}, math.MaxInt64, math.MinInt64}

func (e *entry) getRanges(by order) ranges {
	return ranges{keyRange{e.getKey(by), e.getKey(by)}, e.values[orderClosing], e.values[orderClosing]}
}

func (r *ranges) extend(other *ranges) {
	r.keys.extend(other.keys.lower, other.keys.upper)
	r.minClosing, r.maxClosing = min(r.minClosing, other.minClosing), max(r.maxClosing, other.maxClosing)
}

// sharesBound reports whether r may shrink when it loses the entries of part.
func (r *ranges) sharesBound(part *ranges) bool {
	return r.keys.lower == part.keys.lower || r.keys.upper == part.keys.upper || r.minClosing == part.minClosing || r.maxClosing == part.maxClosing
}

// summary describes the entries of a subtree exactly, so that a search can skip it unread.
type summary struct {
	ranges
	// firstShardWord has a bit for each of the first 64 shard numbers that has an entry.
	firstShardWord uint64
}

// getShardWord returns one word of the shard set of target, whose ID is id.
func (t *treeStore) getShardWord(id nodeID, target *node, wordIndex uint) *uint64 {
	if wordIndex == 0 {
		return &target.firstShardWord
	}
	return t.getLaterShardWord(id, wordIndex)
}

func (t *treeStore) getLaterShardWord(id nodeID, wordIndex uint) *uint64 {
	return t.laterShardWords[id&1].Get(int(uint(id.getHandle()-1)*(t.numbering.wordCount-1) + wordIndex - 1))
}

func (t *treeStore) computeRanges(id nodeID) ranges {
	computed := emptyRanges
	if id.isInner() {
		for _, child := range t.getInner(id).listChildren() {
			computed.extend(&t.getNode(child).ranges)
		}
		return computed
	}
	source := t.getLeaf(id)
	entries, by := t.blocks.getEntries(source.entries), source.tree.getOrder()
	for index := range source.iterateIndexes {
		key, closing := entries[index].getKey(by), entries[index].values[orderClosing]
		computed.keys.extend(key, key)
		computed.minClosing, computed.maxClosing = min(computed.minClosing, closing), max(computed.maxClosing, closing)
	}
	return computed
}

func (t *treeStore) recomputeSummary(id nodeID) {
	target := t.getNode(id)
	target.ranges = t.computeRanges(id)
	for wordIndex := range t.numbering.wordCount {
		word := t.getShardWord(id, target, wordIndex)
		if *word = 0; id.isInner() {
			for _, child := range t.getInner(id).listChildren() {
				*word |= *t.getShardWord(child, t.getNode(child), wordIndex)
			}
		}
	}
	if !id.isInner() {
		source := t.getLeaf(id)
		entries := t.blocks.getEntries(source.entries)
		for index := range source.iterateIndexes {
			wordIndex, bit := locateShard(t.numbering.getOwnerNumber(entries[index].listingID))
			*t.getShardWord(id, target, wordIndex) |= bit
		}
	}
}

// extendSummaries adds an entry to the summaries of a leaf and of its ancestors, up to the first that covers it.
func (t *treeStore) extendSummaries(id nodeID, target *node, added *ranges, shardNumber uint) {
	for wordIndex, bit := locateShard(shardNumber); ; target = t.getNode(id) {
		word := t.getShardWord(id, target, wordIndex)
		if *word&bit != 0 && target.minClosing <= added.minClosing && added.maxClosing <= target.maxClosing && target.keys.contains(added.keys.lower) {
			return
		}
		*word |= bit
		target.extend(added)
		if id = target.parent; id == 0 {
			return
		}
	}
}

// shrinkRanges updates a leaf that has lost an entry, and its ancestors.
func (t *treeStore) shrinkRanges(id nodeID, target *node, removed *ranges) {
	for ; target.sharesBound(removed); target = t.getNode(id) {
		previous := target.ranges
		if target.ranges = t.computeRanges(id); target.ranges == previous || target.parent == 0 {
			return
		}
		id = target.parent
	}
}

// shrinkShardSets updates a leaf that has lost an entry of a shard, and its ancestors.
func (t *treeStore) shrinkShardSets(id nodeID, source *leaf, shardNumber uint) {
	if t.hasShardEntry(source, shardNumber) {
		return
	}
	wordIndex, bit := locateShard(shardNumber)
	*t.getShardWord(id, &source.node, wordIndex) &^= bit
	for id = source.parent; id != 0; {
		parent := t.getInner(id)
		for _, child := range parent.listChildren() {
			if *t.getShardWord(child, t.getNode(child), wordIndex)&bit != 0 {
				return
			}
		}
		*t.getShardWord(id, &parent.node, wordIndex) &^= bit
		id = parent.parent
	}
}

func (t *treeStore) hasShardEntry(source *leaf, shardNumber uint) bool {
	for start := 0; ; start++ {
		offset := bytes.IndexByte(source.shardTags[start:], getShardTag(shardNumber))
		if offset < 0 {
			return false
		}
		if start += offset; t.numbering.hasUniqueTags() || t.numbering.getOwnerNumber(t.blocks.getEntries(source.entries)[start].listingID) == shardNumber {
			return true
		}
	}
}
