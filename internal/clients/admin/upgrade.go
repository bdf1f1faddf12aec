package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// adoptionTimeout is how long FinalizeUpgrade waits for the replicas after its second phase.
const adoptionTimeout = 30 * time.Second

// NodeVersions are the cluster versions of one node.
type NodeVersions struct {
	// Oldest and Latest bound the versions that its binary supports.
	Oldest, Latest format.Version
	// Promised is the version that its data directory requires of a binary.
	Promised format.Version
	// Finalized is the version that it knows to be in use.
	Finalized format.Version
	// Applied is the lowest version of its replicas, or Finalized if it has none.
	Applied format.Version
}

// GetVersions returns format.Version1 for whatever the node does not report.
func (n *NodeReport) GetVersions() NodeVersions {
	parse := func(field uint32) format.Version { return max(format.Version(field), format.Version1) }
	versions := NodeVersions{
		Oldest: parse(n.Status.GetMinClusterVersion()), Latest: parse(n.Status.GetMaxClusterVersion()),
		Promised: parse(n.Status.GetPromisedClusterVersion()), Finalized: parse(n.Status.GetClusterVersion()),
	}
	versions.Applied = versions.Finalized
	for _, replica := range n.Status.GetReplicas() {
		versions.Applied = min(versions.Applied, parse(replica.ClusterVersion))
	}
	return versions
}

// FormatRange returns the versions that the binary supports, such as "1-2".
func (v NodeVersions) FormatRange() string { return fmt.Sprintf("%d-%d", v.Oldest, v.Latest) }

func (s *WorldStatus) hasIncompatibleBinary(node *NodeReport) bool {
	return node.Status != nil && node.GetVersions().Latest < s.ClusterVersion
}

// checkNodes joins the errors of check, and one for each node that does not answer.
func (s *WorldStatus) checkNodes(check func(*NodeReport) error) error {
	var errs []error
	for index := range s.Nodes {
		if node := &s.Nodes[index]; node.IsTokenDenied {
			errs = append(errs, fmt.Errorf("node %s denies this token: %s", node.Name, node.Error))
		} else if node.Status == nil {
			errs = append(errs, fmt.Errorf("node %s does not answer: %s", node.Name, node.Error))
		} else {
			errs = append(errs, check(node))
		}
	}
	return errors.Join(errs...)
}

// CheckFinalizable returns the reasons for which finalizing target cannot start, or nil.
func (s *WorldStatus) CheckFinalizable(target format.Version) error {
	err := s.checkNodes(func(node *NodeReport) error {
		if versions := node.GetVersions(); versions.Latest < target {
			return fmt.Errorf("node %s has a binary for cluster versions %s", node.Name, versions.FormatRange())
		}
		if node.Status.TopologyVersion != s.TopologyVersion {
			return fmt.Errorf("node %s has topology version %d, expected %d", node.Name, node.Status.TopologyVersion, s.TopologyVersion)
		}
		return nil
	})
	for _, link := range s.Links {
		if !link.Reachable {
			err = errors.Join(err, fmt.Errorf("region %s cannot reach region %s", link.From, link.To))
		}
	}
	return err
}

// CheckFinalized returns an error unless every node and replica uses target.
func (s *WorldStatus) CheckFinalized(target format.Version) error {
	return s.checkNodes(func(node *NodeReport) error {
		if versions := node.GetVersions(); min(versions.Promised, versions.Applied) < target {
			return fmt.Errorf("node %s has promised version %d and applies version %d", node.Name, versions.Promised, versions.Applied)
		}
		return nil
	})
}

// FinalizeUpgrade raises the world to the cluster version target. It can be
// interrupted at any point, and repeated.
func (c *Client) FinalizeUpgrade(ctx context.Context, target format.Version, reportProgress func(string)) error {
	world, err := c.GetWorld(ctx)
	if err != nil {
		return err
	}
	if status := c.GetBriefStatus(ctx, world); status.ClusterVersion < target {
		if err := c.collectPromises(ctx, status, target); err != nil {
			return fmt.Errorf("cluster version %d is not finalized:\n%w", target, err)
		}
		reportProgress(fmt.Sprintf("Every node has promised cluster version %d.", target))
	}
	if errs := c.sendClusterVersion(ctx, world.ListPeers(), target, sunreachv1.AdminServiceClient.RaiseClusterVersion); !slices.Contains(errs, nil) {
		return fmt.Errorf("no node confirmed cluster version %d; run the command again: %w", target, errs[0])
	}
	ctx, cancel := context.WithTimeout(ctx, adoptionTimeout)
	defer cancel()
	err = PollUntil(ctx, func() error {
		// A replica that applies target starts no unannounced move, so a status that passes the check has all of them.
		status := c.GetBriefStatus(ctx, world)
		return errors.Join(status.CheckFinalized(target), c.announceMoves(ctx, status))
	})
	if err != nil {
		return fmt.Errorf("cluster version %d is finalized, and each node will adopt it when it can; run the command again until it succeeds:\n%w", target, err)
	}
	return nil
}

// collectPromises is the first phase.
func (c *Client) collectPromises(ctx context.Context, status *WorldStatus, target format.Version) error {
	if err := status.CheckFinalizable(target); err != nil {
		return err
	}
	// The reports include each departing node that runs or votes.
	nodes := make([]topology.Node, len(status.Nodes))
	for index, report := range status.Nodes {
		nodes[index] = report.Node
	}
	if err := errors.Join(c.sendClusterVersion(ctx, nodes, target, sunreachv1.AdminServiceClient.PromiseClusterVersion)...); err != nil {
		return err
	}
	// A topology change in the meantime could have added a node without a promise.
	return c.GetBriefStatus(ctx, status.World).CheckFinalizable(target)
}

// sendClusterVersion calls method on each of nodes, and returns each node's error.
func (c *Client) sendClusterVersion(ctx context.Context, nodes []topology.Node, version format.Version,
	method func(sunreachv1.AdminServiceClient, context.Context, *sunreachv1.ClusterVersionRequest, ...grpc.CallOption) (*sunreachv1.ClusterVersionResponse, error),
) []error {
	_, errs := callNodes(ctx, c, listGRPCAddresses(nodes),
		func(ctx context.Context, service sunreachv1.AdminServiceClient) (*sunreachv1.ClusterVersionResponse, error) {
			return method(service, ctx, &sunreachv1.ClusterVersionRequest{ClusterVersion: uint32(version)})
		})
	for index, err := range errs {
		if err != nil {
			errs[index] = fmt.Errorf("node %s: %w", nodes[index].Name, err)
		}
	}
	return errs
}
