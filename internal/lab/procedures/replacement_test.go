package procedures

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/admin"
	"github.com/sulvane/sunreach/internal/clients/profile"
	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/lab/cluster/clustertest"
	"github.com/sulvane/sunreach/internal/operator/provision"
	"github.com/sulvane/sunreach/internal/process/node"
)

// editedWorld is one cell whose topology a test changes without starting the nodes that it adds.
type editedWorld struct {
	*cluster.Cluster
	t   *testing.T
	ctx context.Context
	// nodes are those of the initial cell, and world is the latest topology.
	nodes []topology.Node
	world *topology.World
}

func startEditedWorld(t *testing.T, replicaCount int) *editedWorld {
	t.Parallel()
	running := clustertest.Start(t, cluster.Config{
		DemotionDelaySeconds: 3600, // The voters must not depend on how slow the machine is.
		Directory:            t.TempDir(), Regions: []cluster.Region{{Name: "europe", ReplicaCount: replicaCount, ShardCount: 2}},
	})
	ctx, cancel := context.WithTimeout(t.Context(), procedureTimeout)
	t.Cleanup(cancel)
	return &editedWorld{Cluster: running, t: t, ctx: ctx, nodes: running.GetWorld().ListNodes(), world: running.GetWorld()}
}

func (w *editedWorld) requireNoError(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *editedWorld) allocateMachines(count int) []topology.Machine {
	w.t.Helper()
	machines, err := w.AllocateMachines(count)
	w.requireNoError(err)
	return machines
}

func (w *editedWorld) editTopology(edit func(*provision.Editor) error) error {
	editor, err := w.GetDirectory().OpenEditor(w.ctx, provision.Options{StartTimeout: time.Second}, func(message string) { w.t.Log(message) })
	if err != nil {
		return err
	}
	err = edit(editor)
	w.world = editor.GetWorld()
	return errors.Join(err, editor.Close())
}

func (w *editedWorld) replaceNode(name string, machine topology.Machine, mode provision.RemovalMode) error {
	return w.editTopology(func(editor *provision.Editor) error {
		_, err := editor.ReplaceNodeInMode(w.ctx, name, machine, mode)
		return err
	})
}

// requireReplacement repeats the command, which an election can make fail.
func (w *editedWorld) requireReplacement(name string, mode provision.RemovalMode) {
	w.t.Helper()
	machine := w.allocateMachines(1)[0]
	w.waitUntil(func() error { return w.replaceNode(name, machine, mode) })
}

func (w *editedWorld) waitUntil(check func() error) {
	w.t.Helper()
	w.requireNoError(admin.PollUntil(w.ctx, check))
}

func (w *editedWorld) waitForError(expected string, run func() error) {
	w.t.Helper()
	w.waitUntil(func() error {
		err := run()
		if err == nil {
			w.t.Fatalf("the command succeeded; expected an error with %q", expected)
		} else if strings.Contains(err.Error(), expected) {
			return nil
		}
		return err
	})
}

// waitUntilSilent waits until no peer hears from node.
func (w *editedWorld) waitUntilSilent(node topology.Node) {
	w.t.Helper()
	w.waitUntil(func() error {
		if w.GetAdmin().GetBriefStatus(w.ctx, w.world).IsRunning(node.ID) {
			return fmt.Errorf("node %s counts as running", node.Name)
		}
		return nil
	})
}

func (w *editedWorld) startAddedNodes() {
	w.t.Helper()
	w.requireNoError(w.EditTopology(w.ctx, func(*provision.Editor) error { return nil }))
}

// waitForVoter waits until every shard has a leader whose voters include node.
func (w *editedWorld) waitForVoter(node topology.NodeID) {
	w.t.Helper()
	w.waitUntil(func() error {
		leaderCount := 0
		for _, report := range w.GetAdmin().GetBriefStatus(w.ctx, w.world).Nodes {
			for _, replica := range report.Status.GetReplicas() {
				if replica.State == admin.StateLeader && slices.Contains(replica.VoterNodeIds, uint32(node)) {
					leaderCount++
				}
			}
		}
		if leaderCount != w.world.Regions[0].ShardCount {
			return fmt.Errorf("%d leaders have the voter node=%d", leaderCount, node)
		}
		return nil
	})
}

func TestRunningNodeVotesUntilItsSuccessorDoes(t *testing.T) {
	w := startEditedWorld(t, 3)
	replaced := w.nodes[0]
	w.requireReplacement(replaced.Name, provision.RemovalDeferred)
	w.requireNoError(w.editTopology(func(*provision.Editor) error { return nil }))
	if !w.world.IsDeparting(replaced.ID) {
		t.Fatalf("node %s is removed before its successor has started", replaced.Name)
	}
	// The node restarts from a topology in which it is replaced.
	w.waitUntil(func() error {
		saved, err := topology.LoadWorld(w.GetDirectory().GetNodePath(replaced.Name) + "/world.toml")
		if err == nil && !saved.IsDeparting(replaced.ID) {
			err = errors.New("the node has not saved the topology")
		}
		return err
	})
	w.requireNoError(errors.Join(w.Kill(replaced.ID), w.Restart(replaced.ID)))
	w.waitUntil(func() error {
		for _, report := range w.GetAdmin().GetBriefStatus(w.ctx, w.world).Nodes {
			if replicas := report.Status.GetReplicas(); report.ID == replaced.ID && len(replicas) == 2 && replicas[0].Ready && replicas[1].Ready {
				return nil
			}
		}
		return errors.New("the replaced node is not ready")
	})
	w.requireNoError(w.Kill(w.nodes[1].ID))
	w.startAddedNodes()
	w.waitForVoter(w.world.LastNodeID)
	w.waitUntil(func() error {
		err := w.editTopology(func(*provision.Editor) error { return nil })
		if kept, _ := w.world.FindNode(replaced.ID); kept != nil {
			return errors.Join(err, errors.New("the replaced node is still in the topology"))
		}
		return err
	})
}

// A command that is killed between recording a version and publishing it leaves this directory.
func TestRecordedRemovalIsWithdrawn(t *testing.T) {
	w := startEditedWorld(t, 3)
	recorded, err := w.world.ReplaceNode(w.nodes[0].Name, w.allocateMachines(1)[0])
	w.requireNoError(errors.Join(err, topology.SaveWorld(w.GetDirectory().GetWorldPath(), recorded), w.Kill(w.nodes[1].ID)))
	w.requireNoError(w.editTopology(func(*provision.Editor) error { return nil }))
	if !slices.Equal(w.world.ListNodes(), w.nodes) || w.world.Version <= recorded.Version || w.world.LastNodeID != recorded.LastNodeID {
		t.Fatalf("got topology %+v; expected the initial nodes, after version=%d and last_node_id=%d", w.world, recorded.Version, recorded.LastNodeID)
	}
	w.requireReplacement(w.nodes[1].Name, provision.RemovalDeferred)
	w.startAddedNodes()
	w.requireNoError(w.WaitUntilHealthy(w.ctx))
}

// The directory has replacements that the answering nodes lack. Silent nodes may have completed them.
func TestRemovalThatMayHaveTakenEffectIsNotWithdrawn(t *testing.T) {
	for name, testCase := range map[string]struct{ replacementCount, stoppedCount int }{
		"a minority answers":     {1, 2},
		"two versions are ahead": {2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := startEditedWorld(t, 3)
			recorded := w.world
			for index, machine := range w.allocateMachines(testCase.replacementCount) {
				next, err := recorded.ReplaceNode(w.nodes[index].Name, machine)
				w.requireNoError(err)
				recorded = next
			}
			for _, node := range w.nodes[:testCase.stoppedCount] {
				w.requireNoError(w.Kill(node.ID))
			}
			w.requireNoError(topology.SaveWorld(w.GetDirectory().GetWorldPath(), recorded))
			w.waitForError("may have taken effect", func() error { return w.editTopology(func(*provision.Editor) error { return nil }) })
			for _, node := range w.nodes[testCase.stoppedCount:2] {
				w.waitForError("may have taken effect", func() error { return w.acceptLossOfNode(*recorded.FindLatestSuccessor()) })
				w.requireNoError(w.Kill(node.ID))
			}
			w.waitForError("may have taken effect", func() error { return w.acceptLossOfNode(w.nodes[2]) })
			w.waitUntil(func() error { return w.acceptLossOfNode(w.nodes[0]) })
			if w.world.Version != recorded.Version {
				t.Errorf("got topology version=%d with RemovalUnchecked, expected the recorded version=%d", w.world.Version, recorded.Version)
			}
		})
	}
}

// acceptLossOfNode reconciles the directory as `replace-node --accept-data-loss` does.
func (w *editedWorld) acceptLossOfNode(lost topology.Node) error {
	options := provision.Options{Replacement: provision.Replacement{NodeName: lost.Name, Mode: provision.RemovalUnchecked}}
	editor, err := w.GetDirectory().OpenEditor(w.ctx, options, func(message string) { w.t.Log(message) })
	if err != nil {
		return err
	}
	w.world = editor.GetWorld()
	if current, _ := w.world.FindNode(lost.ID); current == nil && !slices.Contains(w.nodes, lost) && editor.GetWithdrawnNodeName() != lost.Name {
		w.t.Errorf("the withdrawn node is %q, expected %q", editor.GetWithdrawnNodeName(), lost.Name)
	}
	return editor.Close()
}

func TestUnpublishedRemovalOfTheOnlySurvivorIsWithdrawn(t *testing.T) {
	w := startEditedWorld(t, 3)
	survivor, machine := w.nodes[0], w.allocateMachines(1)[0]
	w.waitForError("no node accepted", func() error {
		return w.editTopology(func(editor *provision.Editor) error {
			w.requireNoError(errors.Join(w.Kill(survivor.ID), w.Kill(w.nodes[1].ID), w.Kill(w.nodes[2].ID)))
			_, err := editor.ReplaceNodeInMode(w.ctx, survivor.Name, machine, provision.RemovalUnchecked)
			return err
		})
	})
	w.requireNoError(w.Restart(survivor.ID))
	w.requireNoError(w.GetAdmin().WaitForNodes(w.ctx, w.nodes[:1], func(string) {}))
	// The silent successor may have the only current disk.
	successor := *w.world.FindLatestSuccessor()
	w.waitForError("may have taken effect", func() error { return w.acceptLossOfNode(w.nodes[1]) })
	w.waitUntil(func() error {
		err := w.acceptLossOfNode(successor)
		if err != nil && strings.Contains(err.Error(), "no node accepted topology version 3; "+successor.Name) {
			t.Fatalf("the withdrawal was not sent to the survivor: %v", err)
		}
		return err
	})
	if !slices.Equal(w.world.ListNodes(), w.nodes) {
		t.Errorf("got nodes %v, expected the initial nodes %v", w.world.ListNodes(), w.nodes)
	}
}

func TestCellRecoversFromItsDepartingNode(t *testing.T) {
	w := startEditedWorld(t, 3)
	w.requireReplacement(w.nodes[0].Name, provision.RemovalDeferred)
	w.requireNoError(errors.Join(w.Kill(w.nodes[1].ID), w.Kill(w.nodes[2].ID)))
	for _, lost := range w.nodes[1:] {
		w.requireReplacement(lost.Name, provision.RemovalUnchecked)
	}
	if !w.world.IsDeparting(w.nodes[0].ID) {
		t.Errorf("topology version=%d lacks the survivor", w.world.Version)
	}
}

// The removed node starts again, and another has its first copy of the topology.
func TestPublishedRemovalIsNeverWithdrawn(t *testing.T) {
	w := startEditedWorld(t, 3)
	initial := w.world
	w.requireNoError(w.Kill(w.nodes[0].ID))
	w.requireReplacement(w.nodes[0].Name, provision.RemovalImmediate)
	expectedVersion := w.world.Version
	w.requireNoError(errors.Join(w.Kill(w.nodes[1].ID), w.Kill(w.nodes[2].ID)))
	w.requireNoError(topology.SaveWorld(w.GetDirectory().GetNodePath(w.nodes[1].Name)+"/world.toml", initial))
	w.requireNoError(errors.Join(w.Restart(w.nodes[0].ID), w.Restart(w.nodes[1].ID)))
	w.requireNoError(w.GetAdmin().WaitForNodes(w.ctx, w.nodes[:2], func(string) {}))
	w.waitUntil(func() error { return w.editTopology(func(*provision.Editor) error { return nil }) })
	if w.world.Version != expectedVersion {
		t.Errorf("got topology version=%d, expected %d", w.world.Version, expectedVersion)
	}
}

func TestRecordedRemovalIsWithdrawnWhileItsSuccessorRuns(t *testing.T) {
	w := startEditedWorld(t, 3)
	initial, machine := w.world, w.allocateMachines(1)[0]
	w.requireNoError(w.Kill(w.nodes[0].ID))
	// EditTopology starts the successor, which is then the only node with the new version.
	w.requireNoError(w.EditTopology(w.ctx, func(editor *provision.Editor) error {
		w.waitUntil(func() error {
			_, err := editor.ReplaceNodeInMode(w.ctx, w.nodes[0].Name, machine, provision.RemovalImmediate)
			return err
		})
		return errors.Join(w.Kill(w.nodes[1].ID), w.Kill(w.nodes[2].ID))
	}))
	w.requireNoError(os.Remove(string(w.GetDirectory()) + "/published-version"))
	reconcileWorld := func() error { return w.editTopology(func(*provision.Editor) error { return nil }) }
	w.waitForError("may be unpublished", reconcileWorld)
	for _, node := range w.nodes[1:] {
		w.requireNoError(topology.SaveWorld(w.GetDirectory().GetNodePath(node.Name)+"/world.toml", initial))
		w.requireNoError(w.Restart(node.ID))
	}
	w.waitUntil(reconcileWorld)
	if !slices.Equal(w.world.ListNodes(), w.nodes) {
		t.Errorf("got nodes %v, expected the initial nodes %v", w.world.ListNodes(), w.nodes)
	}
}

// startedSuccessor answers as the node with nodeID, which has joined no shard.
type startedSuccessor struct {
	sunreachv1.UnimplementedAdminServiceServer
	nodeID atomic.Uint32
	// replicas, if set, make it a node that has joined, and that answers GetWorld too late.
	replicas []*sunreachv1.ReplicaStatus
}

func (n *startedSuccessor) GetNodeStatus(context.Context, *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error) {
	return &sunreachv1.NodeStatus{NodeId: n.nodeID.Load(), Replicas: n.replicas}, nil
}

// serveAdminService serves service with the certificate of a node.
func (w *editedWorld) serveAdminService(service sunreachv1.AdminServiceServer) (address string) {
	listener, err := new(net.ListenConfig).Listen(w.ctx, "tcp", "127.0.0.1:0")
	w.requireNoError(err)
	config, err := node.LoadConfig(w.GetDirectory().GetConfigPath(w.nodes[0].Name))
	w.requireNoError(err)
	apiTLS, err := config.TLS.LoadAPIConfig()
	w.requireNoError(err)
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(apiTLS)))
	w.t.Cleanup(server.Stop)
	sunreachv1.RegisterAdminServiceServer(server, service)
	go func() { _ = server.Serve(listener) }()
	return listener.Addr().String()
}

func TestSuccessorThatAnswersLateWithDataIsNotWithdrawn(t *testing.T) {
	w := startEditedWorld(t, 3)
	recorded, err := w.world.ReplaceNode(w.nodes[0].Name, w.allocateMachines(1)[0])
	w.requireNoError(err)
	recorded.FindLatestSuccessor().GRPCAddress = w.serveAdminService(&startedSuccessor{replicas: []*sunreachv1.ReplicaStatus{{AppliedIndex: 1}}})
	w.requireNoError(topology.SaveWorld(w.GetDirectory().GetWorldPath(), recorded))
	w.waitUntil(func() error { return w.editTopology(func(*provision.Editor) error { return nil }) })
	if w.world.Version != recorded.Version {
		t.Errorf("got topology version=%d, expected %d", w.world.Version, recorded.Version)
	}
}

func TestRepeatedReplacementKeepsItsRunningSuccessor(t *testing.T) {
	t.Parallel()
	for mode, stoppedCount := range map[provision.RemovalMode]int{provision.RemovalDeferred: 1, provision.RemovalImmediate: 0, provision.RemovalUnchecked: 2} {
		t.Run(fmt.Sprintf("mode=%d", mode), func(t *testing.T) { testRepeatedReplacement(t, mode, stoppedCount) })
	}
}

func testRepeatedReplacement(t *testing.T, mode provision.RemovalMode, stoppedCount int) {
	w := startEditedWorld(t, 3)
	replaced, machine, successor := w.nodes[0], w.allocateMachines(1)[0], new(startedSuccessor)
	for _, stopped := range w.nodes[:stoppedCount] {
		w.requireNoError(w.Kill(stopped.ID))
	}
	address := w.serveAdminService(successor)
	// An election can fail the check of the removal, which is then withdrawn.
	w.waitUntil(func() error {
		recorded, err := w.world.ReplaceNode(replaced.Name, machine)
		w.requireNoError(err)
		recorded.FindLatestSuccessor().GRPCAddress = address
		successor.nodeID.Store(uint32(recorded.LastNodeID))
		w.requireNoError(topology.SaveWorld(w.GetDirectory().GetWorldPath(), recorded))
		options := provision.Options{Replacement: provision.Replacement{NodeName: replaced.Name, Machine: machine, Mode: mode}}
		editor, err := w.GetDirectory().OpenEditor(w.ctx, options, func(message string) { t.Log(message) })
		w.requireNoError(err)
		w.requireNoError(editor.Close())
		w.world = editor.GetWorld()
		if w.world.Version != recorded.Version {
			return fmt.Errorf("topology version=%d was withdrawn", recorded.Version)
		}
		return nil
	})
}

func TestSuccessorWithReplicasProvesPublication(t *testing.T) {
	w := startEditedWorld(t, 3)
	w.requireNoError(w.Kill(w.nodes[0].ID))
	w.requireReplacement(w.nodes[0].Name, provision.RemovalImmediate)
	w.startAddedNodes()
	w.requireNoError(w.WaitUntilHealthy(w.ctx))
	w.requireNoError(errors.Join(w.Kill(w.nodes[1].ID), w.Kill(w.nodes[2].ID)))
	w.waitUntil(func() error { return w.editTopology(func(*provision.Editor) error { return nil }) })
}

func TestInterruptedReplacementRecordsNothing(t *testing.T) {
	w := startEditedWorld(t, 3)
	w.requireNoError(w.Pause(w.nodes[0].ID))
	w.waitUntil(func() error { return w.GetAdmin().GetRegionStatus(w.ctx, w.world, 0).CheckNodeRemoval(w.nodes[0].Name) })
	err := w.editTopology(func(editor *provision.Editor) error {
		// The paused node's status takes longer than this.
		ctx, cancel := context.WithTimeout(w.ctx, time.Second)
		defer cancel()
		_, err := editor.ReplaceNode(ctx, w.nodes[0].Name, w.allocateMachines(1)[0])
		return err
	})
	recorded, loadErr := topology.LoadWorld(w.GetDirectory().GetWorldPath())
	if w.requireNoError(loadErr); err == nil || recorded.Version != 1 {
		t.Errorf("the command returned %v and recorded version=%d; expected an error and version=1", err, recorded.Version)
	}
}

func TestReplacementThatNeverStartedIsReplaced(t *testing.T) {
	w := startEditedWorld(t, 5)
	w.requireNoError(errors.Join(w.Kill(w.nodes[3].ID), w.Kill(w.nodes[4].ID)))
	w.waitUntilSilent(w.nodes[3])
	w.requireReplacement(w.nodes[3].Name, provision.RemovalDeferred)
	w.requireReplacement(w.world.Cells[0].Nodes[3].Name, provision.RemovalDeferred)
	w.requireReplacement(w.nodes[4].Name, provision.RemovalDeferred)
	w.startAddedNodes()
	w.requireNoError(w.WaitUntilHealthy(w.ctx))
}

func (w *editedWorld) addCell(machines []topology.Machine) error {
	return w.editTopology(func(editor *provision.Editor) error {
		_, err := editor.AddCell(w.ctx, "europe", machines)
		return err
	})
}

func (w *editedWorld) rebalanceRegion() error {
	return w.editTopology(func(editor *provision.Editor) error { return editor.Rebalance(w.ctx, "europe") })
}

func TestCellThatNeverStartedIsRemoved(t *testing.T) {
	w := startEditedWorld(t, 3)
	w.requireNoError(w.addCell(w.allocateMachines(3)))
	w.waitForError("has not started", w.rebalanceRegion)
	// As if the cell had been lost when a move to it began.
	moving, err := w.world.MoveShard(topology.Move{Shard: 1, Cell: "europe-2"})
	w.requireNoError(errors.Join(err, w.GetAdmin().PublishWorld(w.ctx, moving, w.nodes)))
	w.requireNoError(w.editTopology(func(editor *provision.Editor) error { return editor.RemoveCell(w.ctx, "europe-2") }))
	w.requireNoError(w.rebalanceRegion())
	w.requireNoError(w.GetAdmin().WaitUntilHealthy(w.ctx, w.world))
}

func TestDirectoryAdoptsAnotherCopysTopologyOfTheSameVersion(t *testing.T) {
	w := startEditedWorld(t, 3)
	unpublished, err := w.world.AddCell(0, w.allocateMachines(3))
	w.requireNoError(errors.Join(err, w.addCell(w.allocateMachines(3))))
	published := w.world
	w.requireNoError(topology.SaveWorld(w.GetDirectory().GetWorldPath(), unpublished))
	w.requireNoError(w.editTopology(func(*provision.Editor) error { return nil }))
	if !slices.Equal(w.world.ListNodes(), published.ListNodes()) {
		t.Errorf("the next version would derive from nodes %v; expected the published %v", w.world.ListNodes(), published.ListNodes())
	}
}

func TestExportIncludesADepartingNode(t *testing.T) {
	w := startEditedWorld(t, 3)
	w.requireReplacement(w.nodes[0].Name, provision.RemovalDeferred)
	w.waitUntil(func() error {
		var exportCount atomic.Int64
		_, err := w.GetAdmin().ExportWorld(w.ctx, w.world, admin.ExportOptions{AllReplicas: true}, func(export *admin.ShardExport) error {
			if export.Node.ID == w.nodes[0].ID {
				exportCount.Add(1)
			}
			return export.ReadRecords(func(_, _ []byte) error { return nil })
		})
		if expected := int64(w.world.Regions[0].ShardCount); err == nil && exportCount.Load() != expected {
			return fmt.Errorf("the departing node exported %d shards, expected %d", exportCount.Load(), expected)
		}
		return err
	})
}

func TestRepeatedReplacementRejectsTheAddressOfAnotherNode(t *testing.T) {
	w := startEditedWorld(t, 3)
	name, machine := w.nodes[0].Name, w.allocateMachines(1)[0]
	other := topology.Machine{Host: machine.Host, Port: w.nodes[1].GetFirstPort()}
	// The first mode leaves the node departing, and the second removes it.
	for _, mode := range []provision.RemovalMode{provision.RemovalDeferred, provision.RemovalImmediate} {
		w.waitUntil(func() error { return w.replaceNode(name, machine, mode) })
		w.waitForError("is not the successor", func() error { return w.replaceNode(name, other, provision.RemovalImmediate) })
		if isDeparting := w.world.IsDeparting(w.nodes[0].ID); isDeparting != (mode == provision.RemovalDeferred) {
			t.Fatalf("mode=%d: is_departing=%v after the rejected command", mode, isDeparting)
		}
	}
}

func TestReplacementIsRepeatableWithoutTheReplacedNodesDirectory(t *testing.T) {
	w := startEditedWorld(t, 3)
	replaced, machine := w.nodes[0], w.allocateMachines(1)[0]
	w.requireNoError(errors.Join(w.Kill(replaced.ID), os.RemoveAll(w.GetDirectory().GetNodePath(replaced.Name))))
	replaceNode := func() error { return w.replaceNode(replaced.Name, machine, provision.RemovalImmediate) }
	w.waitUntil(replaceNode)
	w.requireNoError(replaceNode())
}

func TestRollingRestartFollowsAReplacement(t *testing.T) {
	w := startEditedWorld(t, 3)
	var restartedIDs []topology.NodeID
	restart := admin.RollingRestart{ReportProgress: func(message string) { t.Log(message) }, RestartNode: func(ctx context.Context, node topology.Node) error {
		restartedIDs = append(restartedIDs, node.ID)
		if w.requireNoError(w.Terminate(ctx, node.ID)); node != w.nodes[0] {
			return w.Restart(node.ID)
		}
		w.requireReplacement(node.Name, provision.RemovalImmediate) // Its machine does not return.
		w.startAddedNodes()
		return nil
	}}
	clientProfile, err := profile.Load(w.GetDirectory().GetProfilePath())
	w.requireNoError(err)
	clientProfile.Addresses = []string{w.nodes[0].GRPCAddress}
	client := admin.NewClient(clientProfile)
	defer client.Close()
	w.requireNoError(restart.Run(w.ctx, client, w.world))
	if slices.Sort(restartedIDs); !slices.Equal(restartedIDs, []topology.NodeID{1, 2, 3, w.world.LastNodeID}) {
		t.Errorf("restarted the nodes %v, expected each of both topologies once", restartedIDs)
	}
}
