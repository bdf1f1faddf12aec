package admin

import (
	"context"
	"fmt"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/topology"
)

// The shards of an added region start with a catalog of some revision, and then get every later one as a patch. An earlier
// shard passes on only the patches that it applies after it has logged the region, and a new shard only those after its start. Neither
// may skip a revision, so that catalog needs the revision that CheckRegionLogged returns, and must pass CheckCatalogRevision.

// WaitForInitialCatalog returns the catalog with which the shards of added start.
func (c *Client) WaitForInitialCatalog(ctx context.Context, world *topology.World, added topology.RegionID, reportProgress func(string)) (initial *catalog.Catalog, err error) {
	getStatus := func() *WorldStatus {
		nodes := slices.DeleteFunc(world.ListPeers(), func(node topology.Node) bool {
			_, cell := world.FindNode(node.ID)
			return cell.Region >= added
		})
		return &WorldStatus{World: world, Nodes: c.collectReports(ctx, nodes, withoutTotals)}
	}
	var minRevision uint64
	for _, step := range []func() error{
		func() (err error) {
			minRevision, err = getStatus().CheckRegionLogged(added)
			return err
		},
		func() (err error) {
			if initial, err = c.ReadShardCatalog(ctx, world, GetCatalogShard(world.Regions)); err == nil && initial.GetRevision() < minRevision {
				return fmt.Errorf("catalog revision %d is still being sent", minRevision)
			}
			return err
		},
		func() error { return getStatus().CheckCatalogRevision(added, initial.GetRevision()) },
	} {
		if err := pollWithProgress(ctx, reportProgress, step); err != nil {
			return nil, err
		}
	}
	return initial, nil
}

// CheckRegionLogged returns an error unless every shard of the regions before added has logged it. It also
// returns the latest catalog revision that any of them may have begun to apply before that.
func (s *WorldStatus) CheckRegionLogged(added topology.RegionID) (minCatalogRevision uint64, err error) {
	for _, node := range s.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			minCatalogRevision = max(minCatalogRevision, replica.StartedCatalogRevision)
		}
	}
	return minCatalogRevision, s.checkReplicas(s.World.Regions[:added].ListShards(), "logged the region", func(replica *sunreachv1.ReplicaStatus) bool {
		return replica.RegionCount > uint32(added)
	})
}

// CheckCatalogRevision returns an error unless every shard of the regions before added has the catalog of revision.
func (s *WorldStatus) CheckCatalogRevision(added topology.RegionID, revision uint64) error {
	return s.CheckShardCatalogs(s.World.Regions[:added].ListShards(), revision)
}

// CheckShardCatalogs returns an error unless each of shards has the catalog of revision.
func (s *WorldStatus) CheckShardCatalogs(shards []topology.ShardID, revision uint64) error {
	return s.checkReplicas(shards, fmt.Sprintf("applied catalog revision %d", revision), func(replica *sunreachv1.ReplicaStatus) bool {
		return replica.RegionCount > 0 && replica.CatalogRevision >= revision
	})
}

// CheckRegionsJoined returns an error unless every shard knows that every region serves.
func (s *WorldStatus) CheckRegionsJoined() error {
	layout := s.World.Regions
	return s.checkReplicas(layout.ListShards(), "reported that region "+layout[len(layout)-1].Name+" serves", func(replica *sunreachv1.ReplicaStatus) bool {
		return int(replica.JoinedRegionCount) >= len(layout)
	})
}

// CheckMajorities returns an error unless every shard has a leader, and a majority of its voters answer.
func (s *WorldStatus) CheckMajorities() error {
	replicas := groupReplicasByShard(s.Nodes)
	for _, shard := range s.World.Regions.ListShards() {
		leader := findLeader(replicas[shard])
		if leader == nil {
			return fmt.Errorf("shard %s has no leader", s.World.Regions.FormatShard(shard))
		}
		answeringCount := 0
		for _, voter := range leader.VoterNodeIds {
			if s.hasAnswered(topology.NodeID(voter)) {
				answeringCount++
			}
		}
		if 2*answeringCount <= len(leader.VoterNodeIds) {
			return fmt.Errorf("only %d of the %d voters of shard %s answer", answeringCount, len(leader.VoterNodeIds), s.World.Regions.FormatShard(shard))
		}
	}
	return nil
}

// checkReplicas requires a replica of each of shards that matches. A replica applies only committed entries, so any one proves what its shard has done.
func (s *WorldStatus) checkReplicas(shards []topology.ShardID, action string, matches func(*sunreachv1.ReplicaStatus) bool) error {
	hasMatch := map[topology.ShardID]bool{}
	for _, node := range s.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			hasMatch[topology.ShardID(replica.Shard)] = hasMatch[topology.ShardID(replica.Shard)] || matches(replica)
		}
	}
	for _, shard := range shards {
		if !hasMatch[shard] {
			return fmt.Errorf("shard %s has not %s", s.World.Regions.FormatShard(shard), action)
		}
	}
	return nil
}
