package economy

import (
	"bytes"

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
