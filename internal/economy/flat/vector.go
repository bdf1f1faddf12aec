package flat

import (
	"cmp"
	"iter"
	"slices"

	"github.com/sulvane/sunreach/internal/base/prefetch"
)

const (
	// A block's capacity is its length rounded up to a multiple of
	// blockGranularity, so a block needs no capacity field.
	blockGranularity = 4
	maxBlockLength   = 64
)

// Vector is an ordered map whose entries live in a Pool. The zero value is
// empty. A Vector is 8 bytes, and is meant to be embedded in a record.
type Vector struct {
	// handle is a block index or, if length exceeds maxBlockLength, a handle
	// in Pool.directories.
	handle uint32
	length uint32
}

// Len returns the number of entries.
func (v Vector) Len() int { return int(v.length) }

func (v Vector) isLarge() bool { return v.length > maxBlockLength }

// Pool stores the entries of many Vectors. A small Vector is one sorted block.
// A large one is a sorted directory of blocks, so an operation moves at most
// one block of entries, plus the directory when a block splits or empties.
//
// A value pointer is valid until the next Put, Delete or Clear on its Vector.
type Pool[K cmp.Ordered, V any] struct {
	classes     [maxBlockLength / blockGranularity]blockClass[Entry[K, V]]
	directories Slab[[]leaf[K]]
}

// leaf is one non-empty block of a large Vector.
type leaf[K cmp.Ordered] struct {
	// lowerBound is at most the block's first key, and is unused in the first leaf.
	lowerBound K
	block      Vector
}

func getClassIndex(length uint32) uint32 { return (length - 1) / blockGranularity }

func (p *Pool[K, V]) getBlock(block Vector) []Entry[K, V] {
	if block.length == 0 {
		return nil
	}
	classIndex := getClassIndex(block.length)
	return p.classes[classIndex].getTail(block.handle, (classIndex+1)*blockGranularity)[:block.length]
}

func (p *Pool[K, V]) allocateBlock(length uint32) Vector {
	if length == 0 {
		return Vector{}
	}
	classIndex := getClassIndex(length)
	return Vector{handle: p.classes[classIndex].allocateBlock((classIndex+1)*blockGranularity, 0), length: length}
}

func (p *Pool[K, V]) freeBlock(block Vector) {
	if block.length > 0 {
		p.classes[getClassIndex(block.length)].free.Append(block.handle)
	}
}

// resizeBlock changes the length of block and keeps its leading entries.
func (p *Pool[K, V]) resizeBlock(block *Vector, length uint32) {
	if getClassIndex(length) == getClassIndex(block.length) {
		block.length = length
		return
	}
	resized := p.allocateBlock(length)
	copy(p.getBlock(resized), p.getBlock(*block))
	p.freeBlock(*block)
	*block = resized
}

// searchBlock returns the index of the first entry whose key is at least key.
func searchBlock[K cmp.Ordered, V any](entries []Entry[K, V], key K) (index int, found bool) {
	// A linear scan lets the processor prefetch, and beats a binary search on
	// blocks that are not in the cache.
	for index := range entries {
		if entries[index].Key >= key {
			return index, entries[index].Key == key
		}
	}
	return len(entries), false
}

// searchLeaves returns the index of the leaf in which key belongs.
func searchLeaves[K cmp.Ordered](leaves []leaf[K], key K) int {
	low, high := 1, len(leaves)
	for low < high {
		if middle := (low + high) / 2; leaves[middle].lowerBound <= key {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1
}

func (p *Pool[K, V]) getLeaves(vector Vector) *[]leaf[K] {
	return p.directories.Get(Handle(vector.handle))
}

// Get returns the value of key in vector, or nil.
func (p *Pool[K, V]) Get(vector Vector, key K) *V {
	if vector.isLarge() {
		leaves := *p.getLeaves(vector)
		vector = leaves[searchLeaves(leaves, key)].block
	}
	entries := p.getBlock(vector)
	if index, found := searchBlock(entries, key); found {
		return &entries[index].Value
	}
	return nil
}

// Prefetch queues the block in which key belongs.
func (p *Pool[K, V]) Prefetch(queue *prefetch.Queue, vector Vector, key K) {
	if vector.length == 0 {
		return
	}
	if vector.isLarge() {
		leaves := *p.getLeaves(vector)
		vector = leaves[searchLeaves(leaves, key)].block
	}
	classIndex := getClassIndex(vector.length)
	p.classes[classIndex].prefetchBlock(queue, vector.handle, (classIndex+1)*blockGranularity, int(vector.length))
}

// Put returns the value of key in vector, after inserting a zero value if key
// is absent.
func (p *Pool[K, V]) Put(vector *Vector, key K) *V {
	if value := p.Get(*vector, key); value != nil {
		return value
	}
	if vector.length < maxBlockLength {
		return p.insertIntoBlock(vector, key)
	}
	if !vector.isLarge() {
		handle, leaves := p.directories.Allocate()
		*leaves = []leaf[K]{{block: *vector}}
		vector.handle = uint32(handle)
	}
	vector.length++
	leaves := p.getLeaves(*vector)
	if index := searchLeaves(*leaves, key); (*leaves)[index].block.length == maxBlockLength {
		upper := p.splitBlock(&(*leaves)[index].block)
		*leaves = slices.Insert(*leaves, index+1, upper)
	}
	return p.insertIntoBlock(&(*leaves)[searchLeaves(*leaves, key)].block, key)
}

func (p *Pool[K, V]) insertIntoBlock(block *Vector, key K) *V {
	index, _ := searchBlock(p.getBlock(*block), key)
	p.resizeBlock(block, block.length+1)
	entries := p.getBlock(*block)
	copy(entries[index+1:], entries[index:])
	entries[index] = Entry[K, V]{Key: key}
	return &entries[index].Value
}

// splitBlock moves the upper half of a full block to a new leaf.
func (p *Pool[K, V]) splitBlock(block *Vector) leaf[K] {
	const halfLength = maxBlockLength / 2
	upperEntries := p.getBlock(*block)[halfLength:]
	upper := leaf[K]{lowerBound: upperEntries[0].Key, block: p.allocateBlock(halfLength)}
	copy(p.getBlock(upper.block), upperEntries)
	p.resizeBlock(block, halfLength)
	return upper
}

// Delete removes key from vector and reports whether it was present.
func (p *Pool[K, V]) Delete(vector *Vector, key K) bool {
	if !vector.isLarge() {
		return p.deleteFromBlock(vector, key)
	}
	leaves := p.getLeaves(*vector)
	index := searchLeaves(*leaves, key)
	if !p.deleteFromBlock(&(*leaves)[index].block, key) {
		return false
	}
	if (*leaves)[index].block.length == 0 {
		*leaves = slices.Delete(*leaves, index, index+1)
	}
	if vector.length > maxBlockLength+1 {
		vector.length--
		return true
	}
	merged := p.allocateBlock(maxBlockLength)
	remaining := p.getBlock(merged)
	for _, source := range *leaves {
		remaining = remaining[copy(remaining, p.getBlock(source.block)):]
	}
	p.Clear(vector)
	*vector = merged
	return true
}

func (p *Pool[K, V]) deleteFromBlock(block *Vector, key K) bool {
	entries := p.getBlock(*block)
	index, found := searchBlock(entries, key)
	if found {
		copy(entries[index:], entries[index+1:])
		p.resizeBlock(block, block.length-1)
	}
	return found
}

// Clear removes all entries of vector.
func (p *Pool[K, V]) Clear(vector *Vector) {
	if vector.isLarge() {
		for _, source := range *p.getLeaves(*vector) {
			p.freeBlock(source.block)
		}
		p.directories.Free(Handle(vector.handle))
	} else {
		p.freeBlock(*vector)
	}
	*vector = Vector{}
}

// All iterates over the entries of vector in key order. The loop body must
// not insert into or delete from vector.
func (p *Pool[K, V]) All(vector Vector) iter.Seq2[K, *V] {
	return func(yield func(K, *V) bool) {
		if vector.isLarge() {
			p.visitLeaves(*p.getLeaves(vector), yield)
		} else {
			visitEntries(p.getBlock(vector), yield)
		}
	}
}

// AllFrom is like All, but starts at the first key that is at least firstKey.
func (p *Pool[K, V]) AllFrom(vector Vector, firstKey K) iter.Seq2[K, *V] {
	return func(yield func(K, *V) bool) {
		leaves := []leaf[K]{{block: vector}}
		if vector.isLarge() {
			leaves = *p.getLeaves(vector)
			leaves = leaves[searchLeaves(leaves, firstKey):]
		}
		entries := p.getBlock(leaves[0].block)
		index, _ := searchBlock(entries, firstKey)
		if visitEntries(entries[index:], yield) {
			p.visitLeaves(leaves[1:], yield)
		}
	}
}

func (p *Pool[K, V]) visitLeaves(leaves []leaf[K], yield func(K, *V) bool) {
	for _, source := range leaves {
		if !visitEntries(p.getBlock(source.block), yield) {
			return
		}
	}
}

func visitEntries[K cmp.Ordered, V any](entries []Entry[K, V], yield func(K, *V) bool) bool {
	for index := range entries {
		if !yield(entries[index].Key, &entries[index].Value) {
			return false
		}
	}
	return true
}
