package search

import "slices"

const (
	chunkBlockCount = 64
	blockClassCount = 4
)

// block is a short slice in a blockPool. It has no pointer, because following one
// per node took the garbage collector 0.2 CPU-seconds per cycle. The zero value is empty.
type block struct {
	number uint32
	// class is valid unless length is zero.
	length, class uint8
}

type blockClass[T any] struct {
	capacity    int
	chunks      [][]T
	freeNumbers []uint32
}

// blockPool holds blocks in size classes of ascending capacity. Its chunks never move.
type blockPool[T any] [blockClassCount]blockClass[T]

func newBlockPool[T any](capacities [blockClassCount]int) (pool blockPool[T]) {
	for class, capacity := range capacities {
		pool[class].capacity = capacity
	}
	return pool
}

// getElements returns the elements of source, which are valid until it is modified.
func (p *blockPool[T]) getElements(source block) []T {
	if source.length == 0 {
		return nil
	}
	class := &p[source.class]
	return class.chunks[source.number/chunkBlockCount][int(source.number%chunkBlockCount)*class.capacity:][:source.length:class.capacity]
}

func (p *blockPool[T]) allocateBlock(length int) block {
	allocated := block{length: uint8(length)}
	for p[allocated.class].capacity < length {
		allocated.class++
	}
	class := &p[allocated.class]
	if len(class.freeNumbers) == 0 {
		class.chunks = append(class.chunks, make([]T, chunkBlockCount*class.capacity))
		for offset := range chunkBlockCount {
			class.freeNumbers = append(class.freeNumbers, uint32(len(class.chunks)*chunkBlockCount-1-offset))
		}
	}
	last := len(class.freeNumbers) - 1
	allocated.number, class.freeNumbers = class.freeNumbers[last], class.freeNumbers[:last]
	return allocated
}

// insertElements inserts added, which are not of target, before index.
func (p *blockPool[T]) insertElements(target *block, index int, added ...T) {
	elements := p.getElements(*target)
	if length := len(elements) + len(added); length > cap(elements) {
		grown := p.allocateBlock(length)
		elements = append(p.getElements(grown)[:0], elements...)
		p.removeElements(target, 0, int(target.length))
		*target = grown
	}
	target.length = uint8(len(slices.Insert(elements, index, added...)))
}

// removeElements deletes the elements from start to before end, and frees the block if none is left.
func (p *blockPool[T]) removeElements(target *block, start, end int) {
	if start == end {
		return
	}
	if target.length = uint8(len(slices.Delete(p.getElements(*target), start, end))); target.length == 0 {
		p[target.class].freeNumbers = append(p[target.class].freeNumbers, target.number)
	}
}

// moveElements appends the elements of source from start on to destination.
func (p *blockPool[T]) moveElements(destination, source *block, start int) {
	p.insertElements(destination, int(destination.length), p.getElements(*source)[start:]...)
	p.removeElements(source, start, int(source.length))
}
