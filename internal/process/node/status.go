package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/panics"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/holdings"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/process/version"
)

// Whatever the number of callers, one cycle of the event loop runs at most
// maxTotalsStepCount steps, each of which scans totalsStepAssetCount assets.
const maxTotalsStepCount, totalsStepAssetCount = 4, 2048

// totalsStepPause follows each step, which with the others of its cycle takes about as long. Without it, the
// event loop and the scan wake each other for a whole time slice, in which their processor reads no socket.
const totalsStepPause = time.Millisecond

// GetReadiness returns what shard.Engine.GetReadiness does.
func (n *Node) GetReadiness(ctx context.Context) (*sunreachv1.NodeStatus, error) {
	return n.readStatus(ctx, n.loop.engine.GetReadiness)
}

func (n *Node) readStatus(ctx context.Context, read func() *sunreachv1.NodeStatus) (*sunreachv1.NodeStatus, error) {
	var status *sunreachv1.NodeStatus
	var failure error
	if err := n.loop.execute(ctx, func() { failure = panics.Catch(func() { status = read() }) }); err != nil || failure != nil {
		return nil, cmp.Or(err, failure)
	}
	for _, replica := range status.Replicas {
		replica.Ready = replica.Ready && n.isStoreTrusted.Load()
	}
	return status, nil
}

// readEngineStatus waits for running turns without the event loop, whose other shards would wait too.
func (n *Node) readEngineStatus(ctx context.Context, request *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error) {
	var busyReplicas []*sunreachv1.ReplicaStatus
	status, err := n.readStatus(ctx, func() (status *sunreachv1.NodeStatus) {
		status, busyReplicas = n.loop.engine.GetPartialStatus()
		status.Standby = n.loop.engine.GetStandbyStatus()
		n.addChannelPositions(status, request)
		return status
	})
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	for _, replica := range busyReplicas {
		group.Go(func() error {
			err := n.InspectShard(ctx, topology.ShardID(replica.Shard), func(state *economy.State, _ uint64) { n.loop.engine.DescribeState(state, replica) })
			if errors.Is(err, replication.ErrNoReplica) {
				replica.Ready, err = false, nil
			}
			return err
		})
	}
	return status, group.Wait()
}

// addChannelPositions runs on the event loop.
func (n *Node) addChannelPositions(status *sunreachv1.NodeStatus, request *sunreachv1.GetNodeStatusRequest) {
	if len(request.GetChannelShards()) == 0 {
		return
	}
	for _, shard := range n.GetWorld().Regions.ListShards() {
		if _, isRequested := slices.BinarySearch(request.GetChannelShards(), uint32(shard)); isRequested {
			listed := &sunreachv1.ChannelPositions{Shard: uint32(shard)}
			for _, position := range n.loop.engine.ListChannelPositions(shard) {
				listed.Positions = position.Append(listed.Positions)
			}
			status.ChannelPositions = append(status.ChannelPositions, listed)
		}
	}
}

// GetStatus describes the node.
func (n *Node) GetStatus(ctx context.Context, request *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error) {
	slices.Sort(request.GetChannelShards())
	status, err := n.readEngineStatus(ctx, request)
	if err != nil {
		return nil, err
	}
	status.Version, status.StartedAt = version.Get(), n.startedAt.UnixMicro()
	statistics := n.transport.GetStatistics()
	status.PeerSentBytes, status.DroppedFrameCount = statistics.SentBytes, statistics.DroppedFrameCount
	status.PeerReceivedBytes, status.PeerQueuedBytes = statistics.ReceivedBytes, uint64(statistics.QueuedBytes)
	status.UsesHostCongestionControl, status.StripeCount = statistics.LacksLossTolerance, uint64(statistics.StripeCount)
	for _, link := range status.Links {
		if region, exists := n.GetWorld().Regions.FindRegion(link.Region); exists {
			sent := statistics.InterRegionBytes[region]
			link.LiveSentBytes, link.BacklogSentBytes, link.IndexSentBytes = sent.Live, sent.Bulk, sent.Stream
		}
	}
	status.ShedRequestCount, status.QueueDelayMs = n.apiServer.GetShedCount(), n.GetQueueDelay().Seconds()*1000
	n.derived.AddStatus(status)
	n.addVersionStatus(status)
	n.addDiskStatus(status)
	status.HasSalvageCopy = n.hasSalvageCopy.Load()
	status.HistoryUnverified = n.isStoreTrusted.Load() && !n.isStoreScrubbed.Load()
	if err := n.worldSaver.getError(); err != nil {
		status.TopologySaveError = err.Error()
	}
	n.addArchiveStatus(status)
	revocations := n.revocations.verifier.GetRevocations()
	status.RevocationCount, status.RevocationDigest = uint64(revocations.Len()), revocations.GetDigest()
	if request.GetIncludeRevocations() {
		status.Revocations = string(revocations.Encode())
	}
	if err := addProcessUsage(status); err != nil {
		return status, err
	}
	var group errgroup.Group
	if !request.GetOmitBalancedItems() {
		group.SetLimit(1) // Formatting the totals of every asset would otherwise occupy all processors.
	}
	for _, replica := range status.Replicas {
		inspect := func(step func(*economy.State)) error {
			return n.runTotalsStep(ctx, topology.ShardID(replica.Shard), step)
		}
		collect := func() (err error) {
			if !request.GetOmitTotals() {
				replica.Totals, err = collectTotals(inspect, request.GetOmitBalancedItems())
			}
			if err == nil && request.GetIncludeSupplyCounts() && replica.State == admin.StateLeader {
				replica.SupplyCounts, err = collectSupplyCounts(inspect)
			}
			return err
		}
		group.Go(func() error { return panics.CatchError(collect) })
	}
	return status, group.Wait()
}

func (n *Node) runTotalsStep(ctx context.Context, id topology.ShardID, step func(*economy.State)) error {
	return runPacedStep(ctx, n.totalsStepSlots, func() error {
		return n.InspectShard(ctx, id, func(state *economy.State, _ uint64) { step(state) })
	})
}

// runPacedStep holds one of slots during step, and for totalsStepPause after it.
func runPacedStep(ctx context.Context, slots *semaphore.Weighted, step func() error) error {
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer time.AfterFunc(totalsStepPause, func() { slots.Release(1) })
	return step()
}

func collectSupplyCounts(inspect func(step func(*economy.State)) error) (described []*sunreachv1.SupplyCount, err error) {
	var counts []holdings.SupplyCount
	var assets *catalog.Catalog
	err = inspect(func(state *economy.State) {
		counts, assets = state.GetView().Holdings.ListSupplyCounts(), state.GetCatalog()
	})
	if errors.Is(err, replication.ErrNoReplica) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, count := range counts {
		described = append(described, &sunreachv1.SupplyCount{Reason: count.Reason, Currency: assets.GetAssetName(count.Currency), Minted: count.Minted, Sunk: count.Sunk})
	}
	return described, nil
}

// collectTotals returns one replica's totals by asset ID. inspect runs a step on the event loop, so the
// totals of one asset are consistent, and those of two assets may be from different log entries.
func collectTotals(inspect func(step func(*economy.State)) error, omitsBalancedItems bool) ([]*sunreachv1.AssetTotals, error) {
	var copied []economy.Totals
	var scanned *economy.State
	var assets *catalog.Catalog
	copyTotals := func(totals *economy.Totals) {
		if !omitsBalancedItems || !totals.IsBalanced() || isCurrency(assets, totals.Asset) {
			copied = append(copied, *totals)
		}
	}
	for cursor := 0; scanned == nil || cursor != 0; {
		copied = slices.Grow(copied, totalsStepAssetCount)
		err := inspect(func(state *economy.State) {
			if state != scanned { // A snapshot has replaced the State, and with it the cursor's meaning.
				scanned, cursor, copied = state, 0, copied[:0]
			}
			assets = state.GetCatalog()
			cursor = state.ScanTotals(cursor, totalsStepAssetCount, copyTotals)
		})
		if errors.Is(err, replication.ErrNoReplica) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(copied, func(a, b economy.Totals) int { return cmp.Compare(a.Asset, b.Asset) })
	described := make([]*sunreachv1.AssetTotals, len(copied))
	for index, totals := range copied {
		described[index] = &sunreachv1.AssetTotals{
			Asset: assets.GetAssetName(totals.Asset), Minted: totals.Minted.String(), Sunk: totals.Sunk.String(),
			Sent: totals.Sent.String(), Received: totals.Received.String(), Held: totals.FormatHeld(),
		}
		if totals.Debts != (economy.Sum{}) {
			described[index].Debts = totals.Debts.String()
		}
	}
	return described, nil
}

func isCurrency(assets *catalog.Catalog, id catalog.AssetID) bool {
	asset := assets.GetAsset(id)
	return asset != nil && asset.Kind == catalog.KindCurrency
}
