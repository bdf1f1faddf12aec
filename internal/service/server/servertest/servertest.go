// Package servertest runs real API servers on loopback in front of scripted
// backends, for tests of the servers and of their clients.
package servertest

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/porttest"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/server"
)

// Timeout bounds each wait of a test.
const Timeout = 30 * time.Second

// Script sets the result of a call that node received. If it returns false,
// the call stays outstanding until the test passes it to Complete.
type Script func(node topology.NodeID, call *rpc.Call) (isComplete bool)

// AnswerOK is the Script that commits every write and finds every player.
func AnswerOK(_ topology.NodeID, call *rpc.Call) bool {
	if call.Query == nil {
		call.Result = command.Result{Code: command.CodeOK, Operation: command.Peek(call.Command).Operation, Timestamp: 1}
	} else if call.Query.GetReadShardLedger() != nil {
		ledger := &sunreachv1.ShardLedger{AssetCount: uint32(len(catalog.GetDefault().ListAssets()))}
		call.Response = &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_ShardLedger{ShardLedger: ledger}}
	} else {
		call.Response = &sunreachv1.ReadResponse{Result: &sunreachv1.ReadResponse_Player{
			Player: &sunreachv1.Player{Player: call.Query.GetGetPlayer().GetPlayer()},
		}}
	}
	return true
}

// AnswerCode returns the Script that gives every call the same code.
func AnswerCode(code command.Code) Script {
	return func(_ topology.NodeID, call *rpc.Call) bool {
		call.Result.Code = code
		return true
	}
}

// Complete finishes a call that a Script left outstanding.
func Complete(call *rpc.Call) { call.Receiver.Complete([]*rpc.Call{call}) }

// Options configures Start.
type Options struct {
	// NodeCount is the number of nodes in region "europe". The region "oceania" has none.
	NodeCount int
	Script    Script
	// Configure, if set, edits each server's configuration.
	Configure func(*server.Config)
	// Register, if set, adds handlers and services to each server.
	Register func(*server.Server)
}

// World is a set of running servers.
type World struct {
	// Nodes[i] has the ID i+1.
	Nodes []*Node
	// Records is the content of every shard's export.
	Records *kv.Memory
	// Keys is the key ring in the file KeyRingPath, and Token is an operator's token.
	Keys        *auth.KeyRing
	KeyRingPath string
	Token       string

	topology atomic.Pointer[topology.World]
	script   atomic.Pointer[Script]
}

// Node is one server and its Backend.
type Node struct {
	topology.Node
	Server *server.Server
	// Pause, while write-locked, blocks all output of the node's gRPC connections.
	Pause sync.RWMutex
	// QueueDelay is the time.Duration that GetQueueDelay returns.
	QueueDelay atomic.Int64
	// CellTimeLead is the time.Duration by which GetCellTime is ahead of the wall clock.
	CellTimeLead atomic.Int64

	world *World
}

// Start starts the servers, and stops them when the test ends.
// Such a test runs in real time, so it is not parallel: the tests that simulate a node use every processor, and slow it a hundredfold.
func Start(t testing.TB, options Options) *World {
	t.Helper()
	world := &World{Records: kv.NewMemory(), Keys: auth.NewKeyRing(), KeyRingPath: filepath.Join(t.TempDir(), "keys.toml")}
	world.Token = world.IssueToken(t, auth.RoleOperator, "tester")
	if err := world.Keys.Save(world.KeyRingPath); err != nil {
		t.Fatal(err)
	}
	verifier, err := auth.NewVerifier(world.KeyRingPath)
	if err != nil {
		t.Fatal(err)
	}
	world.SetScript(options.Script)
	layout := topology.Layout{{Name: "europe", ShardCount: 6}, {Name: "oceania", ShardCount: 6}}
	cell := topology.Cell{Name: "europe-1", Shards: layout.ListShards()[:6]}
	var serveFunctions []func()
	for index := range options.NodeCount {
		grpcListener, httpListener := porttest.Listen(t), porttest.Listen(t)
		node := &Node{world: world, Node: topology.Node{
			ID: topology.NodeID(index + 1), GRPCAddress: grpcListener.Addr().String(), HTTPAddress: httpListener.Addr().String(),
		}}
		config := server.Config{Node: node.ID, Backend: node, Verifier: verifier, Logger: slog.New(slog.DiscardHandler)}
		if options.Configure != nil {
			options.Configure(&config)
		}
		if node.Server = server.New(config); options.Register != nil {
			options.Register(node.Server)
		}
		cell.Nodes, world.Nodes = append(cell.Nodes, node.Node), append(world.Nodes, node)
		serveFunctions = append(serveFunctions, func() {
			if err := node.Server.Serve(pausableListener{grpcListener, &node.Pause}, httpListener); err != nil {
				t.Errorf("Serve: %v", err)
			}
		})
	}
	world.topology.Store(&topology.World{Version: 1, ClusterVersion: format.Latest, Regions: layout, Cells: []topology.Cell{cell}})
	var goroutines sync.WaitGroup
	for _, serve := range serveFunctions {
		goroutines.Go(serve)
	}
	t.Cleanup(func() {
		for _, node := range world.Nodes {
			node.Kill()
		}
		goroutines.Wait()
	})
	return world
}

// IssueToken returns a token that is valid for an hour.
func (w *World) IssueToken(t testing.TB, role auth.Role, subject string) string {
	token, err := w.Keys.Issue(auth.Claims{Role: role, Subject: subject}, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	return token
}

// RevokeTokens replaces the key ring, and returns once the servers reject Token.
// It returns an operator's token of the new ring.
func (w *World) RevokeTokens(t testing.TB) string {
	w.Keys = auth.NewKeyRing()
	if err := w.Keys.Save(w.KeyRingPath); err != nil {
		t.Fatal(err)
	}
	request := &http.Request{Header: http.Header{"Authorization": {"Bearer " + w.Token}}}
	WaitUntil(t, "the old key is rejected", func() bool {
		_, err := w.Nodes[0].Server.AuthenticateHTTP(request)
		return err != nil
	})
	return w.IssueToken(t, auth.RoleOperator, "tester")
}

// SetScript replaces the Script. nil means AnswerOK.
func (w *World) SetScript(script Script) {
	if script == nil {
		script = AnswerOK
	}
	w.script.Store(&script)
}

// WaitUntil polls condition, and fails the test after Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// Kill closes the node's listeners and connections without draining.
func (n *Node) Kill() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	n.Server.Shutdown(ctx)
}

// Submit runs the Script on each call.
func (n *Node) Submit(calls []*rpc.Call) {
	script, completed := *n.world.script.Load(), make([]*rpc.Call, 0, len(calls))
	for _, call := range calls {
		if script(n.ID, call) {
			completed = append(completed, call)
		}
	}
	if len(completed) > 0 {
		completed[0].Receiver.Complete(completed)
	}
}

// GetQueueDelay returns QueueDelay.
func (n *Node) GetQueueDelay() time.Duration { return time.Duration(n.QueueDelay.Load()) }

// GetWorld returns the topology.
func (n *Node) GetWorld() *topology.World { return n.world.topology.Load() }

// UpdateWorld replaces the topology of all nodes.
func (n *Node) UpdateWorld(world *topology.World) error {
	n.world.topology.Store(world)
	for _, node := range n.world.Nodes {
		node.Server.AnnounceTopology()
	}
	return nil
}

// PromiseClusterVersion does nothing, because the node has no data directory.
func (*Node) PromiseClusterVersion(format.Version) error { return nil }

// RaiseClusterVersion raises the cluster version of all nodes.
func (n *Node) RaiseClusterVersion(version format.Version) error {
	return n.UpdateWorld(n.GetWorld().WithClusterVersion(version))
}

// GetCatalog returns the default catalog.
func (*Node) GetCatalog() *catalog.Catalog { return catalog.GetDefault() }

// GetUnreachableRegions returns no region.
func (*Node) GetUnreachableRegions() topology.RegionSet { return 0 }

// AcceptClock does nothing.
func (*Node) AcceptClock(context.Context) error { return nil }

// OverrideQuarantine does nothing.
func (*Node) OverrideQuarantine(context.Context, topology.ShardID, []string) error { return nil }

// GetLeader knows no leader.
func (*Node) GetLeader(topology.ShardID) topology.NodeID { return 0 }

// GetStatus returns only the node's ID.
func (n *Node) GetStatus(context.Context, *sunreachv1.GetNodeStatusRequest) (*sunreachv1.NodeStatus, error) {
	return &sunreachv1.NodeStatus{NodeId: uint32(n.ID)}, nil
}

// CaptureShard returns World.Records, with the cut as the applied index.
func (n *Node) CaptureShard(_ context.Context, _ topology.ShardID, cut hlc.Timestamp, _ bool) (kv.Snapshot, uint64, error) {
	return n.world.Records, uint64(cut), nil
}

type pausableListener struct {
	net.Listener
	pause *sync.RWMutex
}

func (l pausableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return pausableConnection{connection, l.pause}, err
}

type pausableConnection struct {
	net.Conn
	pause *sync.RWMutex
}

func (c pausableConnection) Write(data []byte) (int, error) {
	c.pause.RLock()
	connection := c.Conn
	c.pause.RUnlock()
	return connection.Write(data)
}

// GetCellTime returns the wall clock, plus CellTimeLead.
func (n *Node) GetCellTime() time.Time { return time.Now().Add(time.Duration(n.CellTimeLead.Load())) }

// RevokeTokens implements server.Backend.
func (*Node) RevokeTokens(auth.Revocation) error { return nil }
