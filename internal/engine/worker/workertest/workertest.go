// Package workertest loads the worker.Worker of a test.
package workertest

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/executor"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/local"
	"github.com/sulvane/sunreach/internal/engine/local/localtest"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/engine/worker"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// Router keeps the calls that it gets.
type Router struct{ Completed, Repeated, Submitted []*rpc.Call }

// CompleteCall adds to Completed.
func (r *Router) CompleteCall(call *rpc.Call) { r.Completed = append(r.Completed, call) }

// FailCall adds to Completed.
func (r *Router) FailCall(call *rpc.Call, code command.Code) {
	call.SetFailure(code)
	r.CompleteCall(call)
}

// RepeatCall adds to Repeated.
func (r *Router) RepeatCall(call *rpc.Call) { r.Repeated = append(r.Repeated, call) }

// RouteCall adds to Repeated.
func (r *Router) RouteCall(call *rpc.Call) { r.RepeatCall(call) }

// SubmitInternal adds to Submitted.
func (r *Router) SubmitInternal(call *rpc.Call) { r.Submitted = append(r.Submitted, call) }

// RequireCodes takes the completed calls, and fails the test unless they have the expected codes.
func (r *Router) RequireCodes(t *testing.T, expected ...command.Code) {
	t.Helper()
	var codes []command.Code
	for _, call := range r.Completed {
		codes = append(codes, call.Result.Code)
	}
	if r.Completed = nil; !slices.Equal(codes, expected) {
		t.Fatalf("the completed calls have codes=%v, expected %v", codes, expected)
	}
}

// Replica is an installed Worker of the first shard of its node's cell.
type Replica struct {
	*worker.Worker
	Node   *local.Node
	Router *Router
	Queue  executor.SerialQueue
	// Config is that of Install.
	Config worker.Config
	// LastIndex is the index of the last applied entry.
	LastIndex uint64
}

type store struct {
	kv.Reader
	queue *executor.SerialQueue
}

func (s store) GetReader(topology.ShardID) kv.Reader            { return s.Reader }
func (s store) GetQueue(topology.ShardID) *executor.SerialQueue { return s.queue }

// NewGenesis returns the records of a new shard of node.
func NewGenesis(node *local.Node) *kv.Memory {
	records := kv.NewMemory()
	records.Apply(economy.NewGenesis(node.Cell.Shards[0], node.World.Regions, catalog.GetDefault()))
	return records
}

// Load returns a Replica that has records.
func Load(t *testing.T, node *local.Node, records kv.Reader) *Replica {
	t.Helper()
	loaded, err := worker.Load(node.Cell.Shards[0], records, 0, nil)
	if err != nil {
		t.Fatal(err)
	}
	replica := &Replica{Worker: loaded, Node: node, Router: new(Router)}
	replica.Config = worker.Config{Node: node, Router: replica.Router, Store: store{records, &replica.Queue}}
	loaded.Install(replica.Config)
	return replica
}

// ServeReads gives the Replica, which is in set, one turn with its reads.
func (r *Replica) ServeReads(set *worker.Set) {
	set.SubmitReads()
	executor.StartTurns([]*executor.SerialQueue{&r.Queue}, math.MaxInt64, nil)
}

// BeginTurn starts a turn that lasts until localtest.RunTasks.
func (r *Replica) BeginTurn() {
	r.Queue.Submit(executor.Task{Work: func() {}})
	executor.StartTurns([]*executor.SerialQueue{&r.Queue}, 0, func(work, done func()) { r.Node.Executor.Run(executor.QueueApply, work, done) })
}

// ApplyEntry applies an entry with what build adds, a millisecond after the node's time.
func (r *Replica) ApplyEntry(term uint64, build func(*economy.EntryBuilder)) {
	localtest.AdvanceTime(r.Node, time.Millisecond)
	builder := economy.EntryBuilder{Version: r.Node.World.GetClusterVersion()}
	build(&builder)
	r.LastIndex++
	r.Apply(r.LastIndex, term, builder.Finish(r.Node.Time.Now(), 0))
}

// ApplyCalls applies an entry with the commands of calls.
func (r *Replica) ApplyCalls(term uint64, calls ...*rpc.Call) {
	r.ApplyEntry(term, func(builder *economy.EntryBuilder) {
		for _, call := range calls {
			builder.AddCommand(call.Command, call.KeyLookupResult)
		}
	})
}

// NewWrite returns a started call with the operation in the protobuf text format, by default of account 1, or of the operator for update_catalog. Its UUIDv7 key depends only on keyNumber.
func (r *Replica) NewWrite(t *testing.T, keyNumber int, operation string) *rpc.Call {
	t.Helper()
	const startMilliseconds = uint64(localtest.StartTime / 1000)
	key := fmt.Sprintf("%08x-%04x-7000-8000-%012x", startMilliseconds>>16, startMilliseconds&0xffff, keyNumber)
	layout, request := r.Node.World.Regions, new(sunreachv1.WriteRequest)
	if err := prototext.Unmarshal([]byte(operation), request); err != nil {
		t.Fatal(err)
	}
	if request.IdempotencyKey = key; request.GetUpdateCatalog() == nil && request.Player == "" {
		request.Player = layout.FormatPlayer(topology.PlayerID{Region: r.Node.Region, Account: 1})
	}
	translator := protocol.Translator{Layout: layout, Catalog: catalog.GetDefault(), Version: format.Latest}
	translated, failure := translator.TranslateWrite(request)
	if failure != nil {
		t.Fatal(failure)
	}
	call := &rpc.Call{Shard: r.GetShard(), Attempt: rpc.Attempt{SubmittedAt: r.Node.Now}}
	call.SetCommand(translated.Append(nil))
	return call
}

// MintGold is an operation for NewWrite.
const MintGold = `mint {reason: "test" amounts {asset: "gold" quantity: 100}}`

// NewPlayerRead returns a read of the player of NewWrite.
func (r *Replica) NewPlayerRead() *rpc.Call {
	request := &sunreachv1.GetPlayerRequest{Player: r.Node.World.Regions.FormatPlayer(topology.PlayerID{Region: r.Node.Region, Account: 1})}
	return &rpc.Call{Shard: r.GetShard(), Query: &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetPlayer{GetPlayer: request}}}
}
