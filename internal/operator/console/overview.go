package console

import (
	"context"
	"fmt"
	"maps"
	"math/big"
	"net/http"
	"slices"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/economy/command"
)

const maxHotKeyCount = 20

// overview is what the page polls. Its counts are cumulative; the page derives rates.
type overview struct {
	// Epoch tells apart the worlds that a browser has seen at one address.
	Epoch  int64        `json:"epoch,string"`
	Health admin.Health `json:"health"`
	// Outages describes each of the CellCount cells that does not serve. ProblemDetails are the problems that those explain.
	Outages        []string             `json:"outages"`
	CellCount      int                  `json:"cell_count"`
	Problems       []string             `json:"problems"`
	ProblemDetails []string             `json:"problem_details"`
	Regions        []string             `json:"regions"`
	Links          []admin.LinkReport   `json:"links"`
	Nodes          []nodeOverview       `json:"nodes"`
	Shards         []shardOverview      `json:"shards"`
	HotKeys        []admin.HotKeyReport `json:"hot_keys"`
	Supply         []assetSupply        `json:"supply"`
	Conservation   conservationOverview `json:"conservation"`
	LatestDropID   uint64               `json:"latest_drop_id,string,omitempty"`
	Development    *developmentOverview `json:"development,omitempty"`
	// CatalogRevision is the highest of any node. The page reloads a catalog with a lower one.
	CatalogRevision uint64 `json:"catalog_revision"`
}

type nodeOverview struct {
	Name               string                   `json:"name"`
	Region             string                   `json:"region"`
	IsUp               bool                     `json:"is_up"`
	Timestamp          int64                    `json:"timestamp"`
	CPUSeconds         float64                  `json:"cpu_seconds"`
	RSSBytes           uint64                   `json:"rss_bytes"`
	WriteCount         uint64                   `json:"write_count"`
	ReadCount          uint64                   `json:"read_count"`
	LatencyBuckets     []uint64                 `json:"latency_buckets"`
	Feeds              []*sunreachv1.FeedStatus `json:"feeds"`
	UnreachableRegions []string                 `json:"unreachable_regions"`
}

type shardOverview struct {
	admin.ShardReport
	Replicas []replicaOverview `json:"replicas"`
}

type replicaOverview struct {
	Node          string `json:"node"`
	State         string `json:"state"`
	LagEntryCount uint64 `json:"lag_entry_count"`
}

// assetSupply has decimal integers, which may exceed what JavaScript's numbers hold.
type assetSupply struct {
	Asset     string `json:"asset"`
	Minted    string `json:"minted"`
	Sunk      string `json:"sunk"`
	Held      string `json:"held"`
	InTransit string `json:"in_transit"`
	Debts     string `json:"debts,omitempty"`
}

type conservationOverview struct {
	ShardCount        int      `json:"shard_count"`
	CheckedShardCount int      `json:"checked_shard_count"`
	Violations        []string `json:"violations"`
}

type developmentOverview struct {
	IsTrafficRunning bool `json:"is_traffic_running"`
}

func (c *console) getOverview(r *http.Request, node *upstream) (any, error) {
	ctx, cancel := context.WithTimeout(r.Context(), nodeTimeout)
	defer cancel()
	status := c.admin.GetStatus(ctx, node.world)
	c.latestStatus.Store(status)
	result := buildOverview(status, r.URL.Query()["currency"])
	if c.Development != nil {
		result.Development = &developmentOverview{c.Development.IsTrafficRunning()}
	}
	return result, nil
}

// buildOverview summarizes status, with the supply of the named currencies.
func buildOverview(status *admin.WorldStatus, currencies []string) *overview {
	result := &overview{
		Epoch: status.World.Epoch, Health: status.Health, Outages: []string{}, Problems: []string{}, ProblemDetails: []string{},
		Links: slices.Clone(status.Links), HotKeys: status.HotKeys[:min(len(status.HotKeys), maxHotKeyCount)],
		Conservation: conservationOverview{ShardCount: len(status.Shards), Violations: []string{}},
	}
	for _, region := range status.World.Regions {
		result.Regions = append(result.Regions, region.Name)
	}
	shardIndexes := map[topology.ShardID]int{}
	for index, shard := range status.Shards {
		shardIndexes[shard.ID] = index
		result.Shards = append(result.Shards, shardOverview{shard, []replicaOverview{}})
	}
	for _, node := range status.Nodes {
		result.Nodes = append(result.Nodes, describeNode(status.World, node))
		result.CatalogRevision = max(result.CatalogRevision, node.Status.GetCatalogRevision())
		for _, replica := range node.Status.GetReplicas() {
			result.addReplica(&result.Shards[shardIndexes[topology.ShardID(replica.GetShard())]], node.Name, replica)
		}
	}
	// A link that only some nodes have lost is those nodes' fault.
	for index, link := range result.Links {
		result.Links[index].Reachable = slices.ContainsFunc(result.Nodes, func(node nodeOverview) bool {
			return node.IsUp && node.Region == link.From && !slices.Contains(node.UnreachableRegions, link.To)
		})
	}
	serving := findServingReplicas(status)
	result.addOutages(status, serving)
	replicas := slices.Collect(maps.Values(serving))
	result.Conservation.CheckedShardCount = len(replicas)
	result.Supply, result.LatestDropID = sumSupply(replicas, currencies), findLatestDrop(replicas)
	return result
}

func describeNode(world *topology.World, node admin.NodeReport) nodeOverview {
	_, cell := world.FindNode(node.ID)
	described := nodeOverview{
		Name: node.Name, Region: world.Regions[cell.Region].Name, IsUp: node.Status != nil,
		Timestamp: node.Status.GetTimestamp(), CPUSeconds: node.Status.GetCpuSeconds(), RSSBytes: node.Status.GetRssBytes(),
		ReadCount: node.Status.GetReadCount(), LatencyBuckets: node.Status.GetWriteLatencyBuckets(), Feeds: node.Status.GetFeeds(),
	}
	for _, link := range node.Status.GetLinks() {
		if !link.GetReachable() {
			described.UnreachableRegions = append(described.UnreachableRegions, link.GetRegion())
		}
	}
	for _, count := range node.Status.GetWriteCounts() {
		if count.GetCode() == command.CodeOK.String() {
			described.WriteCount = count.GetCount()
		}
	}
	return described
}

func (o *overview) addReplica(shard *shardOverview, nodeName string, replica *sunreachv1.ReplicaStatus) {
	lag := shard.AppliedIndex - min(shard.AppliedIndex, replica.GetAppliedIndex())
	shard.Replicas = append(shard.Replicas, replicaOverview{nodeName, replica.GetState(), lag})
	for _, asset := range admin.ListUnbalancedAssets(replica) {
		o.Conservation.Violations = append(o.Conservation.Violations, fmt.Sprintf("%s on shard %s, node %s", asset, shard.Name, nodeName))
	}
}

func findLatestDrop(replicas []*sunreachv1.ReplicaStatus) uint64 {
	var latest *sunreachv1.ReplicaStatus
	for _, replica := range replicas {
		if replica.GetLatestDropOpensAt() > latest.GetLatestDropOpensAt() {
			latest = replica
		}
	}
	return latest.GetLatestDropId()
}

// sumSupply adds up totals that the shards reported at slightly different
// times, so under load the amount in transit is approximate.
func sumSupply(replicas []*sunreachv1.ReplicaStatus, currencies []string) []assetSupply {
	supply := []assetSupply{}
	for _, currency := range currencies {
		var minted, sunk, held, debts, sent, received big.Int
		for _, replica := range replicas {
			for _, totals := range replica.GetTotals() {
				if totals.GetAsset() == currency {
					addDecimal(&minted, totals.GetMinted())
					addDecimal(&sunk, totals.GetSunk())
					addDecimal(&held, totals.GetHeld())
					addDecimal(&debts, totals.GetDebts())
					addDecimal(&sent, totals.GetSent())
					addDecimal(&received, totals.GetReceived())
				}
			}
		}
		if minted.Sign() > 0 {
			supply = append(supply, assetSupply{Asset: currency, Minted: minted.String(), Sunk: sunk.String(), Held: held.String(), InTransit: sent.Sub(&sent, &received).String()})
			if debts.Sign() > 0 {
				supply[len(supply)-1].Debts = debts.String()
			}
		}
	}
	return supply
}

// addDecimal ignores a malformed term, which admin.ListUnbalancedAssets reports.
func addDecimal(sum *big.Int, term string) {
	if value, isValid := new(big.Int).SetString(term, 10); isValid {
		sum.Add(sum, value)
	}
}
