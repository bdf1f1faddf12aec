package economy

import (
	"bytes"

	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// ReadLayout returns the world's regions if the record is the shard's header, and otherwise nil.
func ReadLayout(shard topology.ShardID, key, value []byte) (topology.Layout, error) {
	if !bytes.Equal(key, headerKey) {
		return nil, nil
	}
	s := newState(shard)
	err := s.loadHeader(value)
	return s.context.Layout, err
}

// ReadTimestamp returns the timestamp of the last entry in a shard's checkpoint, without loading the state.
func ReadTimestamp(shard topology.ShardID, checkpoint kv.Reader) (hlc.Timestamp, error) {
	header, err := checkpoint.Get(headerKey)
	if err != nil {
		return 0, err
	}
	s := newState(shard)
	err = s.loadHeader(header)
	return s.GetTimestamp(), err
}
