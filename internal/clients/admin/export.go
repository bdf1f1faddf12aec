package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
)

const (
	// firstCutDelay is the time allowed for the requests to reach all nodes
	// before the cut does. It doubles with each attempt.
	firstCutDelay      = 500 * time.Millisecond
	maxCutAttemptCount = 4
	// maxMoveRetryCount bounds the further attempts that shard moves cause.
	maxMoveRetryCount = 100
	// maxCaptureLead is how long before the cut a capture may begin. A node gives one up after 30 s, and its timestamps can run at half speed.
	maxCaptureLead  = 12 * time.Second
	lagPollInterval = time.Second
	// maxCellLag bounds the wait for a cell whose time is behind.
	maxCellLag = hlc.MaxGap
	// exportSilenceTimeout ends the export from a node that has stopped sending.
	exportSilenceTimeout     = time.Minute
	defaultExportConcurrency = 8
)

// ExportOptions selects what ExportWorld reads.
type ExportOptions struct {
	// IncludeHistory adds the ledger and the idempotency key index.
	IncludeHistory bool
	// FirstLedgerSequences lets a shard leave out the ledger pages that end before its value.
	FirstLedgerSequences map[topology.ShardID]uint64
	// AllReplicas exports every ready replica, instead of one per shard.
	AllReplicas bool
	// Concurrency bounds the calls of consume in progress. The default is 8.
	Concurrency int
	// Group, if set, divides the export among several processes.
	Group ExportGroup
}

// ExportGroup is the processes that each export some shards of one cut.
type ExportGroup interface {
	// OwnsShard reports whether this process exports shard.
	OwnsShard(shard topology.ShardID) bool
	// AgreeOnCut waits until every process has called it. It returns the latest of
	// their cuts, and an error if any of them passed a failure.
	AgreeOnCut(ctx context.Context, cut hlc.Timestamp, failure error) (hlc.Timestamp, error)
}

// soleExporter is the ExportGroup of one process.
type soleExporter struct{}

func (soleExporter) OwnsShard(topology.ShardID) bool { return true }

func (soleExporter) AgreeOnCut(_ context.Context, cut hlc.Timestamp, failure error) (hlc.Timestamp, error) {
	return cut, failure
}

// ShardExport is one replica's records at the cut.
type ShardExport struct {
	Shard topology.ShardID
	Node  topology.Node
	// AppliedIndex is that of the last entry that the records include.
	AppliedIndex uint64
	// FormatVersion is the version of the records' encoding.
	FormatVersion uint32

	stream grpc.ServerStreamingClient[sunreachv1.ExportShardResponse]
	cancel context.CancelFunc
	// regionCount is that of the topology for which the export was requested.
	regionCount int
}

// ExportWorld captures all shards at one cut, a consistent state of the world,
// and then calls consume concurrently for each exported replica. It needs one
// ready replica per shard, but no link between the regions.
func (c *Client) ExportWorld(ctx context.Context, world *topology.World, options ExportOptions, consume func(*ShardExport) error) (hlc.Timestamp, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A group's agreement takes round trips too.
	delay, moveRetryCount := 2*firstCutDelay, maxMoveRetryCount
	if options.Group == nil {
		delay, options.Group = firstCutDelay, soleExporter{}
	} else if _, isAlone := options.Group.(singleShardExporter); !isAlone {
		moveRetryCount = 0 // All processes must make the same number of attempts.
	}
	status := c.collectExportReports(ctx, world, options.Group)
	exports, cut, err := c.captureWorld(ctx, status, options, delay)
	for attemptCount := 1; err != nil && ctx.Err() == nil; {
		time.Sleep(firstCutDelay)
		previous := status
		// A replica that moves before the cut fails the attempt, and a longer delay would make that likelier.
		if status = c.collectExportReports(ctx, world, options.Group); moveRetryCount > 0 && !maps.Equal(status.listReplicas(), previous.listReplicas()) {
			moveRetryCount--
		} else if attemptCount++; attemptCount > maxCutAttemptCount {
			break
		}
		exports, cut, err = c.captureWorld(ctx, status, options, delay<<(attemptCount-1))
	}
	if err != nil {
		return 0, err
	}
	consumers, consumersContext := errgroup.WithContext(ctx)
	consumers.SetLimit(cmp.Or(options.Concurrency, defaultExportConcurrency))
	context.AfterFunc(consumersContext, cancel)
	for _, export := range exports {
		consumers.Go(func() error {
			defer export.cancel()
			return export.wrapError(consume(export))
		})
	}
	return cut, consumers.Wait()
}

// exportReports has the status of the regions of the exported shards.
type exportReports struct {
	*WorldStatus
	shards      []topology.ShardID
	requestedAt time.Time
}

type replicaID struct {
	node  topology.NodeID
	shard uint32
}

func (r exportReports) listReplicas() map[replicaID]bool {
	replicas := map[replicaID]bool{}
	for _, node := range r.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			replicas[replicaID{node.ID, replica.GetShard()}] = true
		}
	}
	return replicas
}

func (c *Client) collectExportReports(ctx context.Context, world *topology.World, group ExportGroup) exportReports {
	shards := slices.DeleteFunc(world.Regions.ListShards(), func(shard topology.ShardID) bool { return !group.OwnsShard(shard) })
	// A shard that is moving can have its only ready replicas in another cell of its region.
	var nodes []topology.Node
	for index, shard := range shards {
		if index == 0 || shard.Region() != shards[index-1].Region() {
			nodes = append(nodes, listRegionPeers(world, shard.Region())...)
		}
	}
	requestedAt := time.Now()
	reports := c.waitForElections(ctx, c.collectReports(ctx, nodes, withoutTotals), withoutTotals)
	return exportReports{&WorldStatus{World: world, Nodes: reports}, shards, requestedAt}
}

// captureWorld returns once every selected replica holds a snapshot at the cut.
func (c *Client) captureWorld(ctx context.Context, status exportReports, options ExportOptions, delay time.Duration) ([]*ShardExport, hlc.Timestamp, error) {
	exports, err := selectReplicas(status.WorldStatus, status.shards, options.AllReplicas)
	var cut hlc.Timestamp
	reports := map[topology.NodeID]NodeReport{}
	for _, node := range status.Nodes {
		reports[node.ID] = node
		// A node without a ready replica or a leader, which may lack its history, may not have heard its cell's clocks.
		if slices.ContainsFunc(node.Status.GetReplicas(), func(replica *sunreachv1.ReplicaStatus) bool { return replica.Ready || replica.State == StateLeader }) {
			cut = max(cut, hlc.Timestamp(node.Status.GetTimestamp()))
		}
	}
	if cut, err = options.Group.AgreeOnCut(ctx, cut.Add(time.Since(status.requestedAt)+delay), err); err != nil {
		return nil, 0, err
	}

	var captures errgroup.Group
	for _, export := range exports {
		streamContext, cancel := context.WithCancel(ctx)
		export.cancel = cancel
		request := &sunreachv1.ExportShardRequest{
			Shard: uint32(export.Shard), CutTimestamp: int64(cut), IncludeHistory: options.IncludeHistory, FirstLedgerSequence: options.FirstLedgerSequences[export.Shard],
		}
		captures.Go(func() error {
			if err := c.waitForLaggingNode(ctx, reports[export.Node.ID], cut); err != nil {
				return export.wrapError(err)
			}
			return export.wrapError(export.open(streamContext, c, request))
		})
	}
	if _, err := options.Group.AgreeOnCut(ctx, cut, captures.Wait()); err != nil {
		for _, export := range exports {
			export.cancel()
		}
		return nil, 0, err
	}
	return exports, cut, nil
}

// waitForLaggingNode polls a node until its timestamp is within maxCaptureLead of cut. Only a node that is cut off lags.
func (c *Client) waitForLaggingNode(ctx context.Context, node NodeReport, cut hlc.Timestamp) error {
	for {
		switch lag := cut.Sub(hlc.Timestamp(node.Status.GetTimestamp())); {
		case node.Status == nil:
			return errors.New(node.Error)
		case lag <= maxCaptureLead:
			return nil
		case lag > maxCellLag:
			return fmt.Errorf("its time is %v behind another node's, and at most %v is awaited; correct the clocks or restore the link between them", lag.Round(time.Second), maxCellLag)
		}
		time.Sleep(lagPollInterval)
		node = c.collectReports(ctx, []topology.Node{node.Node}, withoutTotals)[0]
	}
}

// selectReplicas prefers followers, which have less to do.
func selectReplicas(status *WorldStatus, shards []topology.ShardID, allReplicas bool) ([]*ShardExport, error) {
	followers, leaders := map[topology.ShardID][]*ShardExport{}, map[topology.ShardID][]*ShardExport{}
	for _, node := range status.Nodes {
		for _, replica := range node.Status.GetReplicas() {
			export := &ShardExport{Shard: topology.ShardID(replica.Shard), Node: node.Node, regionCount: len(status.World.Regions)}
			if replica.State == StateLeader {
				leaders[export.Shard] = append(leaders[export.Shard], export)
			} else if replica.Ready {
				followers[export.Shard] = append(followers[export.Shard], export)
			}
		}
	}
	var selected []*ShardExport
	for _, shard := range shards {
		candidates := slices.Concat(followers[shard], leaders[shard])
		switch {
		case len(candidates) == 0:
			return nil, fmt.Errorf("shard %s has no ready replica that answers", status.World.Regions.FormatShard(shard))
		case allReplicas:
			selected = append(selected, candidates...)
		default:
			selected = append(selected, candidates[shard.Index()%max(len(followers[shard]), 1)])
		}
	}
	return selected, nil
}

func (e *ShardExport) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("export shard %s from node %s: %w", e.Shard, e.Node.Name, err)
}

func (e *ShardExport) open(ctx context.Context, client *Client, request *sunreachv1.ExportShardRequest) error {
	service, err := client.GetService(e.Node.GRPCAddress)
	if err != nil {
		return err
	}
	if e.stream, err = service.ExportShard(ctx, request); err != nil {
		return err
	}
	first, err := e.receive()
	e.AppliedIndex, e.FormatVersion = first.GetAppliedIndex(), first.GetFormatVersion()
	return err
}

func (e *ShardExport) receive() (*sunreachv1.ExportShardResponse, error) {
	timer := time.AfterFunc(exportSilenceTimeout, e.cancel)
	response, err := e.stream.Recv()
	if !timer.Stop() {
		return nil, fmt.Errorf("no response for %v", exportSilenceTimeout)
	}
	return response, err
}

// ReadRecords calls visit for each record in key order, until it returns an
// error. visit may keep key and value.
func (e *ShardExport) ReadRecords(visit func(key, value []byte) error) error {
	for {
		response, err := e.receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if len(response.Keys) != len(response.Values) {
			return fmt.Errorf("a response has %d keys and %d values", len(response.Keys), len(response.Values))
		}
		for index, key := range response.Keys {
			// Such a shard may have sent value to shards that the export lacks. visit reports a malformed header.
			if layout, _ := economy.ReadLayout(e.Shard, key, response.Values[index]); len(layout) > e.regionCount {
				return fmt.Errorf("region %s has been added since the topology was read; repeat the command", layout[len(layout)-1].Name)
			}
			if err := visit(key, response.Values[index]); err != nil {
				return err
			}
		}
	}
}
