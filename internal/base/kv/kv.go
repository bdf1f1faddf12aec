// Package kv is the contract between the pure state machine and the store that
// holds its checkpoints. Keys are relative to one shard.
package kv

import (
	"encoding/binary"
	"iter"
)

// ReplicaPrefixSizeBytes is the length of the prefix that a node's store puts
// before the keys of each replica.
const ReplicaPrefixSizeBytes = 4

// The first byte of a key selects its key space.
const (
	// SpaceReplica holds the records of replication, which the state machine never sees.
	SpaceReplica byte = 0
	// SpaceHistory holds the ledger and the idempotency key index, which are
	// read on demand and never loaded whole. A snapshot leaves most of it out, so a
	// new kind of record must keep the rules of replicastore.HistoryLayout.
	SpaceHistory byte = 'h'
	// SpaceState holds the records that are loaded into memory at start.
	SpaceState byte = 's'
)

// The second bytes of the keys in SpaceReplica and SpaceHistory. A store keeps each kind in files of its own.
const (
	ReplicaKinds = "AMP"
	HistoryKinds = "KLTUao"
)

// KindProbed is the second byte of the keys in SpaceHistory that are looked up
// often and are usually absent. A store may keep a filter of them in memory.
const KindProbed byte = 'T'

// KindListing and KindPlayer are the second bytes of most keys in SpaceState. A store may keep each kind in its own files.
const (
	KindListing = 'l'
	KindPlayer  = 'p'
)

// Reader reads one shard's records. It is safe for concurrent use.
type Reader interface {
	// Get returns a copy of the value of key, or nil if key is absent.
	Get(key []byte) ([]byte, error)
	// Scan calls visit for each key in [lower, upper) in ascending order until
	// visit returns false. key and value are valid only during the call.
	Scan(lower, upper []byte, visit func(key, value []byte) bool) error
}

// Snapshot is a Reader whose contents never change.
type Snapshot interface {
	Reader
	Close() error
}

// MutationKind is the type of a Mutation.
type MutationKind uint8

// The mutation kinds.
const (
	MutationSet MutationKind = iota
	MutationDelete
	// MutationDeleteRange deletes the keys in [Key, Value).
	MutationDeleteRange
	// mutationSetShared is stored for a MutationSet whose value is in Batch.sharedValues.
	mutationSetShared
)

// Mutation is one change in a Batch.
type Mutation struct {
	Kind       MutationKind
	Key, Value []byte
}

// chunkSizeBytes bounds the copying that one append to a Batch can cause.
const chunkSizeBytes = 256 << 10

// Batch is an ordered list of mutations that a store applies atomically. It
// copies its arguments. The zero value is an empty batch.
type Batch struct {
	chunks                   [][]byte
	sharedValues             [][]byte
	sizeBytes, mutationCount int
}

// Set stores value, which must not be empty, under key.
func (b *Batch) Set(key, value []byte) { b.appendMutation(MutationSet, key, value) }

// SetShared is like Set, but does not copy value, which must never change.
func (b *Batch) SetShared(key, value []byte) {
	b.appendMutation(mutationSetShared, key, nil)
	b.sharedValues, b.sizeBytes = append(b.sharedValues, value), b.sizeBytes+len(value)
}

// Delete removes key.
func (b *Batch) Delete(key []byte) { b.appendMutation(MutationDelete, key, nil) }

// DeleteRange removes the keys in [lower, upper).
func (b *Batch) DeleteRange(lower, upper []byte) { b.appendMutation(MutationDeleteRange, lower, upper) }

// SizeBytes returns the total length of the batch's keys and values.
func (b *Batch) SizeBytes() int { return b.sizeBytes }

// CountMutations returns the number of mutations.
func (b *Batch) CountMutations() int { return b.mutationCount }

func (b *Batch) appendMutation(kind MutationKind, key, value []byte) {
	if len(b.chunks) == 0 {
		b.chunks = append(b.chunks, nil)
	} else if len(b.chunks[len(b.chunks)-1]) >= chunkSizeBytes {
		b.chunks = append(b.chunks, make([]byte, 0, chunkSizeBytes+chunkSizeBytes/8))
	}
	chunk := append(b.chunks[len(b.chunks)-1], byte(kind))
	chunk = binary.LittleEndian.AppendUint32(chunk, uint32(len(key)))
	chunk = binary.LittleEndian.AppendUint32(chunk, uint32(len(value)))
	b.chunks[len(b.chunks)-1] = append(append(chunk, key...), value...)
	b.sizeBytes += len(key) + len(value)
	b.mutationCount++
}

// All iterates over the mutations in order. Their slices alias the batch.
func (b *Batch) All() iter.Seq[Mutation] {
	return func(yield func(Mutation) bool) {
		b.iteratePositions(func(_ mutationPosition, mutation Mutation) bool { return yield(mutation) })
	}
}

// mutationPosition locates a mutation in a Batch. sharedIndex is the number of shared values before it.
type mutationPosition struct{ chunkIndex, offset, sharedIndex uint32 }

func (b *Batch) iteratePositions(yield func(mutationPosition, Mutation) bool) {
	var position mutationPosition
	for chunkIndex, chunk := range b.chunks {
		for position.chunkIndex, position.offset = uint32(chunkIndex), 0; int(position.offset) < len(chunk); {
			mutation, next := b.readMutation(position)
			if !yield(position, mutation) {
				return
			}
			position = next
		}
	}
}

// readMutation also returns the position after the mutation, in the same chunk.
func (b *Batch) readMutation(position mutationPosition) (Mutation, mutationPosition) {
	const headerSizeBytes = 9
	data := b.chunks[position.chunkIndex][position.offset:]
	keyEnd := headerSizeBytes + binary.LittleEndian.Uint32(data[1:])
	valueEnd := keyEnd + binary.LittleEndian.Uint32(data[5:])
	mutation := Mutation{MutationKind(data[0]), data[headerSizeBytes:keyEnd], data[keyEnd:valueEnd]}
	if position.offset += valueEnd; mutation.Kind == mutationSetShared {
		mutation.Kind, mutation.Value = MutationSet, b.sharedValues[position.sharedIndex]
		position.sharedIndex++
	}
	return mutation, position
}
