package shard

import (
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/outbox"
)

// SetStandbys is standby.Service.SetEnabled.
func (e *Engine) SetStandbys(isEnabled bool) { e.standbys.SetEnabled(isEnabled) }

// GetStandbyStatus describes the node's gates, and what it has as a standby. It returns nil if there is neither.
func (e *Engine) GetStandbyStatus() *sunreachv1.StandbyStatus {
	status := &sunreachv1.StandbyStatus{Enabled: e.standbys.Gate.IsEnabled(), StoredBytes: uint64(e.standbys.Store.GetSizeBytes())}
	for _, shard := range e.standbys.Store.ListShards() {
		status.StoredShards = append(status.StoredShards, uint32(shard))
	}
	for _, gate := range e.standbys.Gate.GetStatus() {
		status.Gates = append(status.Gates, &sunreachv1.GateStatus{Region: e.node.World.Regions[gate.Region].Name, StandbyNodeId: uint32(gate.Standby), Protected: gate.IsProtected})
	}
	if !status.Enabled && len(status.StoredShards) == 0 {
		return nil
	}
	return status
}

// ListChannelPositions returns what the local replicas have committed about their channels with shard.
func (e *Engine) ListChannelPositions(shard topology.ShardID) []outbox.ChannelPosition {
	return e.divergence.ListPositions(shard)
}
