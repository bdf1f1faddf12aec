package replicastore

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/wire"
)

// AppendEntries encodes consecutive entries without their indexes.
func AppendEntries(buffer []byte, entries []*raftpb.Entry) []byte {
	buffer = wire.AppendUvarints(buffer, uint64(len(entries)))
	for _, entry := range entries {
		buffer = wire.AppendBytes(wire.AppendUvarints(buffer, entry.GetTerm(), uint64(entry.GetType())), entry.GetData())
	}
	return buffer
}

// decodedEntry holds an entry and the targets of its pointer fields in one
// allocation.
type decodedEntry struct {
	entry     raftpb.Entry
	position  Position
	entryType raftpb.EntryType
}

// ReadEntries returns entries whose data aliases the decoder's input.
func ReadEntries(decoder *wire.Decoder, firstIndex uint64) []*raftpb.Entry {
	var entries []*raftpb.Entry
	for offset := range decoder.ReadCount() {
		decoded := &decodedEntry{position: Position{Term: decoder.ReadUvarint(), Index: firstIndex + uint64(offset)}}
		decoded.entryType = raftpb.EntryType(decoder.ReadUvarint())
		if decoded.entryType != raftpb.EntryNormal && decoded.entryType != raftpb.EntryConfChangeV2 {
			decoder.Fail()
		}
		if data := decoder.ReadBytes(); len(data) > 0 {
			decoded.entry.Data = data
		}
		if decoder.Err() != nil {
			return nil
		}
		decoded.entry.Term, decoded.entry.Index, decoded.entry.Type = &decoded.position.Term, &decoded.position.Index, &decoded.entryType
		entries = append(entries, &decoded.entry)
	}
	return entries
}

// SumDataBytes returns the size of the entries' data.
func SumDataBytes(entries []*raftpb.Entry) int {
	sizeBytes := 0
	for _, entry := range entries {
		sizeBytes += len(entry.GetData())
	}
	return sizeBytes
}

// GetCommandData returns what the state machine applies, or nil for Raft's own entries.
func GetCommandData(entry *raftpb.Entry) []byte {
	if entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) == 0 {
		return nil
	}
	return entry.GetData()
}

// lifeShift is the number of index bits of one life of a shard. A life ends with the loss and restore of its cell.
const lifeShift = 40

// GetLife returns the number of the life that has the entry at index.
func GetLife(index uint64) uint64 { return index >> lifeShift }

// GetNextLifeIndex returns an index above all of the life with index, so that no reader takes a new entry for a lost one.
func GetNextLifeIndex(index uint64) uint64 { return (GetLife(index)+1)<<lifeShift + 1 }

// IsLifeStart reports whether index is that of a shard's genesis or of a GetNextLifeIndex. No log has an entry there.
func IsLifeStart(index uint64) bool { return index%(1<<lifeShift) == 1 }
