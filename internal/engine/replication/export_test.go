package replication

import (
	"reflect"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// GetLogReadCount returns the number of Entries calls on the shard's log, which
// raft.MemoryStorage counts in an unexported field.
func (h *Host) GetLogReadCount(shard topology.ShardID) int64 {
	return reflect.ValueOf(h.groupsByShard[shard].log.MemoryStorage).Elem().FieldByName("callStats").FieldByName("entries").Int()
}

// IsJoint reports whether the shard's replica has applied a joint configuration.
func (h *Host) IsJoint(shard topology.ShardID) bool {
	return h.groupsByShard[shard].data.Configuration.IsJoint()
}
