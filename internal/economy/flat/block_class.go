package flat

import "github.com/sulvane/sunreach/internal/base/prefetch"

// blockChunkBits is the logarithm of the number of blocks in a class's first chunks.
const blockChunkBits = 6

// blockClass allocates blocks of one capacity, which each call passes.
type blockClass[T any] struct {
	chunks     [][]T
	blockCount uint32
	free       Array[uint32]
	allocator  Allocator[T]
}

// getTail returns the block of handle, and what follows it in its chunk.
func (c *blockClass[T]) getTail(handle, capacity uint32) []T {
	chunkIndex, offset := locateInChunks(uint(handle), blockChunkBits)
	return c.chunks[chunkIndex][uint32(offset)*capacity:]
}

// prefetchBlock queues the first length elements of the block of handle.
func (c *blockClass[T]) prefetchBlock(queue *prefetch.Queue, handle, capacity uint32, length int) {
	chunkIndex, offset := locateInChunks(uint(handle), blockChunkBits)
	prefetch.AddIndirect(queue, &c.chunks[chunkIndex], int(uint32(offset)*capacity), length)
}

// allocateBlock returns a block with any contents. At least paddingLength elements follow it in its chunk.
func (c *blockClass[T]) allocateBlock(capacity uint32, paddingLength int) (handle uint32) {
	if c.free.Len() > 0 {
		return c.free.Pop()
	}
	if chunkIndex, offset := locateInChunks(uint(c.blockCount), blockChunkBits); offset == 0 {
		c.chunks = append(c.chunks, c.allocator.Allocate(getChunkLength(chunkIndex, blockChunkBits)*int(capacity)+paddingLength))
	}
	c.blockCount++
	return c.blockCount - 1
}
