package admin

import (
	"context"
	"fmt"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// RevokeTokens sends request to every node. It returns the number that have saved it, and an error for each other.
// A node that refuses the caller's own token as revoked may have heard of the request from a peer first.
func (c *Client) RevokeTokens(ctx context.Context, world *topology.World, request *sunreachv1.RevokeTokensRequest) (confirmedCount int, failures []error) {
	nodes := world.ListPeers()
	_, errs := callNodes(ctx, c, listGRPCAddresses(nodes),
		func(ctx context.Context, service sunreachv1.AdminServiceClient) (*sunreachv1.RevokeTokensResponse, error) {
			return service.RevokeTokens(ctx, request)
		})
	for index, err := range errs {
		if err != nil {
			failures = append(failures, fmt.Errorf("node %s: %w", nodes[index].Name, err))
		}
	}
	return len(nodes) - len(failures), failures
}
