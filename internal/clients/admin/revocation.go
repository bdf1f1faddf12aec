package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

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

// maxRevocationClockLag is how far the local clock may be behind a node's for DateRevocation. Beyond it, either may be wrong.
const maxRevocationClockLag = time.Minute

// DateRevocation returns the local time, or the cell's time of the first node that answers if that is later.
// Nodes and other machines date the tokens that they issue, and a revocation spares those that are later than itself.
func (c *Client) DateRevocation(ctx context.Context, world *topology.World) time.Time {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	statuses, _ := callNodes(ctx, c, listGRPCAddresses(world.ListPeers()),
		func(ctx context.Context, service sunreachv1.AdminServiceClient) (*sunreachv1.NodeStatus, error) {
			status, err := service.GetNodeStatus(ctx, withoutTotals)
			if err == nil {
				cancel()
			}
			return status, err
		})
	return selectRevocationTime(time.Now(), statuses)
}

// selectRevocationTime takes nil for a node that has not answered.
func selectRevocationTime(now time.Time, statuses []*sunreachv1.NodeStatus) time.Time {
	selected := now
	for _, status := range statuses {
		cellTime := time.UnixMicro(status.GetTimestamp()).Add(-time.Duration(status.GetTimestampLeadMs() * float64(time.Millisecond)))
		if cellTime.After(selected) && cellTime.Sub(now) <= maxRevocationClockLag {
			selected = cellTime
		}
	}
	return selected
}

// CheckTokenKeys returns an error if a node accepts a key with which any node signs service tokens, although the world could replace that.
func (s *WorldStatus) CheckTokenKeys() error {
	nodeCount := 0
	for _, node := range s.Nodes {
		if node.Status.GetHasSymmetricTokenKey() {
			nodeCount++
		}
	}
	if nodeCount == 0 {
		return nil
	}
	return fmt.Errorf("%d nodes accept a token key with which any node can sign an operator's token; run `sunreach token rotate`, issue new tokens, and run `sunreach token retire`", nodeCount)
}

// FetchRevocations returns the encoding of each set of revocations in reports whose digest is not knownDigest. The error names those that no node has sent.
func (c *Client) FetchRevocations(ctx context.Context, reports []NodeReport, knownDigest uint64) (encodings []string, err error) {
	isFetched, failures := map[uint64]bool{0: true, knownDigest: true}, map[uint64]error{}
	for _, report := range reports {
		digest := report.Status.GetRevocationDigest()
		if isFetched[digest] {
			continue
		}
		answer := c.collectReports(ctx, []topology.Node{report.Node}, &sunreachv1.GetNodeStatusRequest{OmitTotals: true, IncludeRevocations: true})[0]
		if answer.Status == nil {
			failures[digest] = fmt.Errorf("node %s has not sent its revocations: %s", report.Name, answer.Error)
			continue
		}
		encodings, isFetched[digest] = append(encodings, answer.Status.GetRevocations()), true
		delete(failures, digest)
	}
	return encodings, errors.Join(slices.Collect(maps.Values(failures))...)
}
