package replication

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/base/wire"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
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
	buffer = wire.AppendUvarints(buffer, uint64(r.shard), uint64(r.replica), uint64(r.generation), r.term, r.commit, uint64(r.vote), firstIndex)
	return replicastore.AppendEntries(wire.AppendBool(buffer, r.isReset), r.entries)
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
		record.entries = replicastore.ReadEntries(&decoder, firstIndex)
		records = append(records, record)
	}
	if err := decoder.Err(); err != nil {
		return nil, fmt.Errorf("decode log batch: %w", err)
	}
	return records, nil
}
