package admin

import (
	"context"
	"fmt"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// GetChannelReports returns the status of each of nodes, with its replicas' channel positions towards shards.
func (c *Client) GetChannelReports(ctx context.Context, nodes []topology.Node, shards []topology.ShardID) []NodeReport {
	request := &sunreachv1.GetNodeStatusRequest{OmitTotals: true}
	for _, shard := range shards {
		request.ChannelShards = append(request.ChannelShards, uint32(shard))
	}
	statuses, errs := callNodes(ctx, c, listGRPCAddresses(nodes),
		func(ctx context.Context, service sunreachv1.AdminServiceClient) (*sunreachv1.NodeStatus, error) {
			return service.GetNodeStatus(ctx, request)
		})
	reports := make([]NodeReport, len(nodes))
	for index, member := range nodes {
		if reports[index].Node = member; errs[index] != nil {
			reports[index].Error = errs[index].Error()
		} else if id := statuses[index].GetNodeId(); id != uint32(member.ID) {
			reports[index].Error = fmt.Sprintf("node_id=%d answers at its address", id)
		} else {
			reports[index].Status = statuses[index]
		}
	}
	return reports
}
