package records

import (
	"encoding/binary"

	"github.com/sulvane/sunreach/internal/base/prefetch"
	"github.com/sulvane/sunreach/internal/economy/flat"
)

const blobChunkSizeBytes = 64

// blobChunk is one cache line.
type blobChunk struct {
	next   flat.Handle
	length uint8
	data   [blobChunkSizeBytes - 5]byte
}

// Blobs holds short byte strings without pointers, as chains of chunks.
// The zero handle is the empty string.
type Blobs struct {
	chunks flat.Slab[blobChunk]
}

func (b *Blobs) getSizeBytes() int { return b.chunks.Len() * blobChunkSizeBytes }

// Store copies data, and returns its handle.
func (b *Blobs) Store(data []byte) (first flat.Handle) {
	link := &first
	for len(data) > 0 {
		handle, chunk := b.chunks.Allocate()
		chunk.length = uint8(copy(chunk.data[:], data))
		*link, link, data = handle, &chunk.next, data[chunk.length:]
	}
	return first
}

// AppendContents appends a blob to buffer.
func (b *Blobs) AppendContents(buffer []byte, handle flat.Handle) []byte {
	for handle != 0 {
		chunk := b.chunks.Get(handle)
		buffer, handle = append(buffer, chunk.data[:chunk.length]...), chunk.next
	}
	return buffer
}

// AppendWithLength is wire.AppendBytes for a blob.
func (b *Blobs) AppendWithLength(buffer []byte, first flat.Handle) []byte {
	var length uint64
	for handle := first; handle != 0; handle = b.chunks.Get(handle).next {
		length += uint64(b.chunks.Get(handle).length)
	}
	return b.AppendContents(binary.AppendUvarint(buffer, length), first)
}

// Prefetch queues the first chunk of a blob.
func (b *Blobs) Prefetch(queue *prefetch.Queue, handle flat.Handle) {
	if handle != 0 {
		b.chunks.Prefetch(queue, handle)
	}
}

// Free releases a blob.
func (b *Blobs) Free(handle flat.Handle) {
	for handle != 0 {
		next := b.chunks.Get(handle).next
		b.chunks.Free(handle)
		handle = next
	}
}

// GetPrefix returns the first bytes of a blob, which are valid until it is freed.
func (b *Blobs) GetPrefix(handle flat.Handle) []byte {
	if handle == 0 {
		return nil
	}
	chunk := b.chunks.Get(handle)
	return chunk.data[:chunk.length]
}
