package repair

import (
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// Need is history that a salvage has not found on any replica.
type Need struct {
	Shard  topology.ShardID
	Ranges kv.Ranges
	// MinIndex is the earliest checkpoint that has all of it.
	MinIndex uint64
}

// ListNeeds returns what only a source outside the cell can supply, unless the disk has no space for it.
func (n *Node) ListNeeds() (needs []Need) {
	if n.config.Environment.IsDiskCriticallyFull() {
		return nil
	}
	for _, replica := range n.replicas {
		if c := replica.copy; c != nil && c.hasSalvageFailed && len(c.missing.Ranges) > 0 {
			needs = append(needs, Need{replica.shard, c.missing.RestartUnits(n.config.History).Ranges, c.missing.Index})
		}
	}
	return needs
}

// StoreExternalResponse takes records from a checkpoint of the shard's own log, as if a peer had sent them.
// It calls done once, with the first keys that are then missing, or with none if the response had other keys than those.
func (n *Node) StoreExternalResponse(shard topology.ShardID, response *Response, done func(next kv.Ranges)) {
	replica := n.findReplica(shard)
	if replica == nil || replica.copy == nil || n.config.Environment.IsDiskCriticallyFull() || !replica.copy.acceptResponse(0, response) {
		done(nil)
		return
	}
	c := replica.copy
	c.storeResponse(response, func() { done(c.missing.Ranges[:min(len(c.missing.Ranges), 1)]) })
}
