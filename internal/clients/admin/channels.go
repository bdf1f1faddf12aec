package admin

import (
	"context"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// GetChannelReports returns the status of each of nodes, with its replicas' channel positions towards shards.
func (c *Client) GetChannelReports(ctx context.Context, nodes []topology.Node, shards []topology.ShardID) []NodeReport {
	request := &sunreachv1.GetNodeStatusRequest{OmitTotals: true}
	for _, shard := range shards {
		request.ChannelShards = append(request.ChannelShards, uint32(shard))
	}
	return c.collectReports(ctx, nodes, request)
}
