package replication

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
)

// durableState is what a replica stores besides its entries. Every log record
// repeats it, so the latest record is always sufficient.
type durableState struct {
	shard        topology.ShardID
	replica      replicaID
	generation   uint16
	term, commit uint64
	vote         replicaID
}

// logRecord is one replica's part of a log batch. Its entries replace any
// earlier ones from the same index on.
type logRecord struct {
	durableState
	// isReset discards all of the shard's earlier entries.
	isReset bool
	entries []*raftpb.Entry
}

func (r *logRecord) appendTo(buffer []byte) []byte {
	firstIndex := uint64(0)
	if len(r.entries) > 0 {
		firstIndex = r.entries[0].GetIndex()
	}
	buffer = appendUvarints(buffer, uint64(r.shard), uint64(r.replica), uint64(r.generation), r.term, r.commit, uint64(r.vote), firstIndex)
	return appendEntries(wire.AppendBool(buffer, r.isReset), r.entries)
}

func decodeLogBatch(payload []byte) ([]logRecord, error) {
	var records []logRecord
	decoder := wire.NewDecoder(payload)
	for decoder.Len() > 0 {
		record := logRecord{durableState: durableState{
			shard:      topology.ShardID(decoder.ReadUvarint()),
			replica:    replicaID(decoder.ReadUvarint()),
			generation: uint16(decoder.ReadUvarint()),
			term:       decoder.ReadUvarint(),
			commit:     decoder.ReadUvarint(),
			vote:       replicaID(decoder.ReadUvarint()),
		}}
		firstIndex := decoder.ReadUvarint()
		record.isReset = decoder.ReadBool()
		record.entries = readEntries(&decoder, firstIndex)
		records = append(records, record)
	}
	if err := decoder.Err(); err != nil {
		return nil, fmt.Errorf("decode log batch: %w", err)
	}
	return records, nil
}

// appendEntries encodes consecutive entries without their indexes.
func appendEntries(buffer []byte, entries []*raftpb.Entry) []byte {
	buffer = appendUvarints(buffer, uint64(len(entries)))
	for _, entry := range entries {
		buffer = wire.AppendBytes(appendUvarints(buffer, entry.GetTerm(), uint64(entry.GetType())), entry.GetData())
	}
	return buffer
}

// decodedEntry holds an entry and the targets of its pointer fields in one
// allocation.
type decodedEntry struct {
	entry     raftpb.Entry
	position  position
	entryType raftpb.EntryType
}

// readEntries returns entries whose data aliases the decoder's input.
func readEntries(decoder *wire.Decoder, firstIndex uint64) []*raftpb.Entry {
	var entries []*raftpb.Entry
	for offset := range decoder.ReadCount() {
		decoded := &decodedEntry{position: position{term: decoder.ReadUvarint(), index: firstIndex + uint64(offset)}}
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
		decoded.entry.Term, decoded.entry.Index, decoded.entry.Type = &decoded.position.term, &decoded.position.index, &decoded.entryType
		entries = append(entries, &decoded.entry)
	}
	return entries
}

func sumDataBytes(entries []*raftpb.Entry) int {
	sizeBytes := 0
	for _, entry := range entries {
		sizeBytes += len(entry.GetData())
	}
	return sizeBytes
}
