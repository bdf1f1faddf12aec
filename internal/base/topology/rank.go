package topology

import (
	"encoding/json"
	"hash/crc32"
)

// GetRank orders topologies by version, and ignores the cluster version. The checksum
// in the low bits makes all nodes agree if two operators publish the same version.
func (w *World) GetRank() uint64 {
	placement := *w
	placement.ClusterVersion = 0
	return w.Version<<32 | uint64(crc32.ChecksumIEEE(placement.EncodeJSON()))
}

// EncodeJSON returns the form in which nodes exchange a topology.
func (w *World) EncodeJSON() []byte {
	encoded, err := json.Marshal(w)
	if err != nil {
		panic(err) // A World has only strings, integers and slices.
	}
	return encoded
}
