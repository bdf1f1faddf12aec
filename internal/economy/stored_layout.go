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
	s, err := readHeader(shard, checkpoint)
	return s.GetTimestamp(), err
}

// ReadIsHalted is State.IsHalted for a shard's checkpoint, without loading the state.
func ReadIsHalted(shard topology.ShardID, checkpoint kv.Reader) (bool, error) {
	s, err := readHeader(shard, checkpoint)
	return s.IsHalted(), err
}

// IsHaltedHeader reports whether the record is the header of a shard that has halted.
func IsHaltedHeader(shard topology.ShardID, key, value []byte) bool {
	if !bytes.Equal(key, headerKey) {
		return false
	}
	s := newState(shard)
	return s.loadHeader(value) == nil && s.IsHalted()
}

// readHeader returns a state that has only the header of checkpoint.
func readHeader(shard topology.ShardID, checkpoint kv.Reader) (*State, error) {
	s := newState(shard)
	header, err := checkpoint.Get(headerKey)
	if err != nil {
		return s, err
	}
	return s, s.loadHeader(header)
}
