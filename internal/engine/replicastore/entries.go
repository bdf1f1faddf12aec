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
