package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/sulvane/sunreach/internal/base/durable"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/clients/profile"
)

// defaultStartTimeout is the default of Options.StartTimeout.
const defaultStartTimeout = time.Minute

// maxQueryAttemptCount bounds the requests for the topology of an overloaded world.
const maxQueryAttemptCount = 3

// Editor changes the topology of a running world. Every method may be
// interrupted and repeated.
//
// Nodes keep the highest version that they see, so two different topologies
// must never have one version. The world directory is therefore the single
// writer: an Editor locks it, records each version there before it publishes
// it, and first publishes or withdraws a version that an interrupted run recorded.
type Editor struct {
	directory      Directory
	options        Options
	reportProgress func(string)
	lock           io.Closer
	client         *admin.Client
	world          *topology.World
	// withdrawnNodeName is the successor of a replacement that OpenEditor has withdrawn.
	withdrawnNodeName string
}

// OpenEditor locks the directory and reconciles it with the running world.
func (d Directory) OpenEditor(ctx context.Context, options Options, reportProgress func(string)) (*Editor, error) {
	clientProfile, err := profile.Load(d.GetProfilePath())
	if err != nil {
		return nil, err
	}
	lock, err := d.lock()
	if err != nil {
		return nil, err
	}
	editor := &Editor{directory: d, options: options, reportProgress: reportProgress, lock: lock, client: admin.NewClient(clientProfile)}
	if err = editor.reconcileWorld(ctx); err == nil {
		err = editor.completeDepartures(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, editor.Close())
	}
	return editor, nil
}

func (d Directory) lock() (io.Closer, error) {
	lock, err := vfs.Default.Lock(filepath.Join(string(d), "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("another command is changing directory %q: %w", d, err)
	}
	return lock, nil
}

// Close releases the directory.
func (e *Editor) Close() error {
	e.client.Close()
	return e.lock.Close()
}

// GetWorld returns the current topology.
func (e *Editor) GetWorld() *topology.World { return e.world }

// GetWithdrawnNodeName returns the successor of a replacement that OpenEditor has withdrawn, or "".
func (e *Editor) GetWithdrawnNodeName() string { return e.withdrawnNodeName }

func (e *Editor) reconcileWorld(ctx context.Context) (err error) {
	if e.world, err = topology.LoadWorld(e.directory.GetWorldPath()); err != nil {
		return err
	}
	if err := e.directory.CompleteNodes(e.world); err != nil {
		return err
	}
	running, err := e.client.GetPublishedWorld(ctx)
	for attemptCount := 1; attemptCount < maxQueryAttemptCount && status.Code(err) == codes.DeadlineExceeded; attemptCount++ {
		running, err = e.client.GetPublishedWorld(ctx)
	}
	switch {
	case err != nil:
		return err
	case running.GetClusterVersion() < format.OldestServing:
		return running.GetClusterVersion().CheckServing()
	case running.Epoch != e.world.Epoch:
		return fmt.Errorf("directory %q has epoch %d, but the running world has epoch %d", e.directory, e.world.Epoch, running.Epoch)
	case running.Version < e.world.Version:
		e.world = e.world.WithClusterVersion(running.GetClusterVersion())
		return e.resolveRecordedWorld(ctx, running)
	case running.GetRank() != e.world.GetRank():
		// Another copy of the directory has published a later version, or another topology of this one.
		if err := e.directory.updateWorld(running); err != nil {
			return err
		}
	}
	if err := e.directory.recordPublication(running.Version); err != nil {
		return err
	}
	e.world = running
	reports := e.client.GetStatus(ctx, e.world).Nodes
	e.updateOutdatedNodes(ctx, reports)
	return e.CollectRevocations(ctx, reports)
}

// resolveRecordedWorld handles a version that the directory has and running lacks. If
// it removes a node and a majority of that cell lacks it, the check of that removal is out of date. A
// silent node may have it nevertheless, so it is withdrawn by a later version. A repeated
// replacement whose successor runs is checked again instead.
func (e *Editor) resolveRecordedWorld(ctx context.Context, running *topology.World) error {
	removed := running.ListRemovedPeers(e.world)
	isPublished, err := e.directory.isPublicationRecorded(e.world.Version)
	if err != nil {
		return err
	}
	reports := e.client.GetBriefStatus(ctx, running).Nodes
	if err := e.CollectRevocations(ctx, reports); err != nil {
		return err
	}
	hasVersion := func(report admin.NodeReport) bool { return report.Status.GetTopologyVersion() >= e.world.Version }
	if len(removed) == 0 || isPublished || slices.ContainsFunc(reports, hasVersion) || e.replacesLostCells(running, reports) {
		return e.publishWorld(ctx, running)
	}
	successor := e.world.FindLatestSuccessor()
	hasSuccessor := successor != nil && successor.ID > running.LastNodeID
	isSuccessorRunning := false
	if hasSuccessor {
		for _, report := range e.client.GetBriefStatus(ctx, e.world).Nodes {
			if report.ID == successor.ID && report.HasData() {
				return e.publishWorld(ctx, running)
			}
			isSuccessorRunning = isSuccessorRunning || report.ID == successor.ID && report.Status != nil
		}
	}
	if err := e.checkUnpublished(running, removed[0].ID, reports); err != nil {
		// Either the removed node or its successor may have the only current disk, so the operator must name a silent one as lost.
		isUnchecked, lostName := e.options.Replacement.Mode == RemovalUnchecked, e.options.Replacement.NodeName
		isRunning := slices.ContainsFunc(reports, func(report admin.NodeReport) bool {
			return report.Status != nil && slices.Contains(removed, report.Node)
		})
		switch {
		case isUnchecked && !isRunning && lostName == removed[0].Name:
			return e.publishWorld(ctx, running)
		case !isUnchecked || !isRunning || running.Version+1 < e.world.Version:
			return fmt.Errorf("topology version %d lacks node %s and may have taken effect, but %w; start more nodes, or run "+
				"`sunreach topology replace-node --accept-data-loss` for the lost ones, beginning with %[2]s if it is one", e.world.Version, removed[0].Name, err)
		case hasSuccessor && !isSuccessorRunning && lostName != successor.Name:
			return fmt.Errorf("topology version %d may have taken effect, and then node %s has later data than node %s; start %[2]s, "+
				"or if it is lost or has never run, withdraw it by naming it in this command", e.world.Version, successor.Name, removed[0].Name)
		}
	}
	if isSuccessorRunning {
		if repeated := e.options.Replacement; removed[0].Name == repeated.NodeName && successor.PeerAddress == repeated.Machine.GetPeerAddress() {
			previous := Editor{client: e.client, world: running}
			if isRunning, err := previous.checkRemoval(ctx, &removed[0], repeated.Mode); err == nil && (!isRunning || repeated.Mode == RemovalImmediate) {
				return e.publishWorld(ctx, running)
			}
		}
		e.reportProgress(fmt.Sprintf("stop node %s: it runs, but will not be in the topology", successor.Name))
	}
	e.reportProgress(fmt.Sprintf("withdrawing topology version %d: an interrupted command recorded the removal of node %s, which has not taken effect",
		e.world.Version, removed[0].Name))
	if hasSuccessor {
		e.withdrawnNodeName = successor.Name
	}
	next := running.Clone()
	next.Version, next.LastNodeID = e.world.Version+1, e.world.LastNodeID
	return e.commitWorld(ctx, next)
}

// checkUnpublished returns an error if reports may be those of nodes that have only missed the recorded removal of removedID.
func (e *Editor) checkUnpublished(running *topology.World, removedID topology.NodeID, reports []admin.NodeReport) error {
	if running.Version+1 < e.world.Version { // A removal is recorded only after the previous version's publication.
		return fmt.Errorf("the nodes that answer have only version %d", running.Version)
	}
	_, cell := running.FindNode(removedID)
	if len(cell.Shards) == 0 { // Its nodes may never have started.
		cell = running.FindShardCell(topology.NewShardID(cell.Region, 0))
	}
	answerCount := 0
	for _, report := range reports {
		// A node with a new disk may have forgotten the version.
		if report.HasData() && slices.Contains(cell.Nodes, report.Node) {
			answerCount++
		}
	}
	if 2*answerCount <= len(cell.Nodes) {
		return fmt.Errorf("only %d of the %d nodes of cell %s answer and have data", answerCount, len(cell.Nodes), cell.Name)
	}
	return nil
}

// updateOutdatedNodes reaches the nodes that gossip cannot: a node accepts only
// the peers of its own topology, and may know none that has the current one.
func (e *Editor) updateOutdatedNodes(ctx context.Context, reports []admin.NodeReport) {
	var outdated []topology.Node
	for _, node := range reports {
		if node.Status != nil && node.Status.TopologyVersion < e.world.Version {
			outdated = append(outdated, node.Node)
		}
	}
	if len(outdated) == 0 {
		return
	}
	// A node that has learned the version by gossip meanwhile refuses it.
	if err := e.client.PublishWorld(ctx, e.world, outdated); err != nil {
		e.reportProgress(err.Error())
	}
}

// commitWorld records and publishes next, and writes the directories of its new nodes. Those get
// their topology file after the record, because until then a later command may reuse their IDs and the version.
func (e *Editor) commitWorld(ctx context.Context, next *topology.World) error {
	addedNodes := slices.DeleteFunc(next.ListNodes(), func(node topology.Node) bool { return node.ID <= e.world.LastNodeID })
	for _, node := range addedNodes {
		// The name may be that of a removed node, whose data must not be reused.
		if err := os.RemoveAll(e.directory.GetNodePath(node.Name)); err != nil {
			return err
		}
		if _, err := e.directory.writeNodeIdentity(node, e.options); err != nil {
			return fmt.Errorf("node %s: %w", node.Name, err)
		}
	}
	if err := e.recordRemovedNodes(e.world.ListRemovedPeers(next)); err != nil {
		return err
	}
	if err := context.Cause(ctx); err != nil {
		return err
	}
	// The profile keeps a removed node until the publication, because a withdrawal may have to reach it.
	if err := e.directory.updateWorld(next, listSeedAddresses(e.world)...); err != nil {
		return err
	}
	previous := e.world
	e.world = next
	if err := e.directory.CompleteNodes(next); err != nil {
		return err
	}
	// An interrupt must not leave the version recorded and unpublished.
	return e.publishWorld(context.WithoutCancel(ctx), previous)
}

// publishWorld sends the recorded topology to the nodes of previous, and to those whose removal it withdraws.
func (e *Editor) publishWorld(ctx context.Context, previous *topology.World) error {
	restored := slices.DeleteFunc(e.world.ListRemovedPeers(previous), func(node topology.Node) bool { return node.ID > previous.LastNodeID })
	var recordErr error
	// The command may be killed while it waits for a node that hangs.
	onAccepted := func() { recordErr = e.directory.recordPublication(e.world.Version) }
	if err := e.client.PublishWorldWithCallback(ctx, e.world, append(restored, previous.ListPeers()...), onAccepted); err != nil {
		return err
	}
	return errors.Join(recordErr, e.directory.updateWorld(e.world))
}

func (e *Editor) findMachine(machine topology.Machine) (*topology.Node, *topology.Cell) {
	for _, node := range e.world.ListNodes() {
		if node.PeerAddress == machine.GetPeerAddress() {
			return e.world.FindNode(node.ID)
		}
	}
	return nil, nil
}

// AddCell adds a cell without shards and returns it. The caller starts its nodes.
func (e *Editor) AddCell(ctx context.Context, regionName string, machines []topology.Machine) (*topology.Cell, error) {
	region, err := e.world.Regions.ResolveRegion(regionName)
	if err != nil {
		return nil, err
	}
	for index, cell := range e.world.Cells {
		if cell.Region == region && slices.EqualFunc(cell.Nodes, machines, func(node topology.Node, machine topology.Machine) bool {
			return node.PeerAddress == machine.GetPeerAddress()
		}) {
			return &e.world.Cells[index], nil
		}
	}
	next, err := e.world.AddCell(region, machines)
	if err != nil {
		return nil, err
	}
	return &next.Cells[len(next.Cells)-1], e.commitWorld(ctx, next)
}

// recordRemovedNodes creates an empty directory for each of nodes whose own was moved to its machine.
func (e *Editor) recordRemovedNodes(nodes []topology.Node) error {
	for _, node := range nodes {
		if err := durable.CreateDirectory(e.directory.GetNodePath(node.Name)); err != nil {
			return err
		}
	}
	return nil
}

// wasRemoved tells a repeated command from a mistyped name: a removed node has a directory.
func (e *Editor) wasRemoved(nodeName string) bool {
	_, err := os.Stat(e.directory.GetNodePath(nodeName))
	return err == nil
}

// Rebalance evens out the shard counts of a region's cells.
func (e *Editor) Rebalance(ctx context.Context, regionName string) error {
	region, err := e.world.Regions.ResolveRegion(regionName)
	if err != nil {
		return err
	}
	return e.moveShards(ctx, region, func() (*topology.Move, error) { return e.world.PlanRebalance(region), nil })
}

// DrainCell moves all of a cell's shards to the other cells of its region.
func (e *Editor) DrainCell(ctx context.Context, name string) error {
	cell, err := e.world.ResolveCell(name)
	if err != nil {
		return err
	}
	// A move to this cell may be waiting for nodes that never answer.
	moves, err := e.client.WaitForReturnMoves(ctx, e.world, cell, e.reportProgress)
	if err != nil {
		return err
	}
	for _, move := range moves {
		if err := e.commitMove(ctx, move); err != nil {
			return err
		}
	}
	return e.moveShards(ctx, cell.Region, func() (*topology.Move, error) { return e.world.PlanDrain(name) })
}

// RemoveCell drains a cell and removes it. The caller then stops its nodes.
func (e *Editor) RemoveCell(ctx context.Context, name string) error {
	if e.world.FindCellByName(name) == nil && e.wasRemoved(name+"-a") {
		return nil
	}
	if err := e.DrainCell(ctx, name); err != nil {
		return err
	}
	next, err := e.world.RemoveCell(name)
	if err != nil {
		return err
	}
	return e.commitWorld(ctx, next)
}

// moveShards moves one shard at a time, which bounds the snapshot traffic, and
// only while the region has no problem.
func (e *Editor) moveShards(ctx context.Context, region topology.RegionID, planMove func() (*topology.Move, error)) error {
	for {
		move, err := planMove()
		if err != nil {
			return err
		}
		if move == nil {
			return e.client.WaitForUsedCells(ctx, e.world, region, "", e.reportProgress)
		}
		if err := e.checkDestination(ctx, e.world.FindCellByName(move.Cell)); err != nil {
			return err
		}
		if err := e.client.WaitForUsedCells(ctx, e.world, region, move.Cell, e.reportProgress); err != nil {
			return err
		}
		if err := e.commitMove(ctx, *move); err != nil {
			return err
		}
	}
}

// checkDestination returns an error if no shard may move to cell, or if it is unused and its nodes do not start.
func (e *Editor) checkDestination(ctx context.Context, cell *topology.Cell) error {
	if len(cell.Shards) > 0 {
		return nil
	}
	timeout := cmp.Or(e.options.StartTimeout, defaultStartTimeout)
	startContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := e.client.WaitForNodes(startContext, cell.Nodes, e.reportProgress)
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("cell %s has not started within %v; start or replace its nodes, or run `sunreach topology remove-cell %[1]s`: %[3]w", cell.Name, timeout, err)
	}
	return err
}

func (e *Editor) commitMove(ctx context.Context, move topology.Move) error {
	next, err := e.world.MoveShard(move)
	if err != nil {
		return err
	}
	e.reportProgress(fmt.Sprintf("moving shard %s to cell %s", e.world.Regions.FormatShard(move.Shard), move.Cell))
	return e.commitWorld(ctx, next)
}
