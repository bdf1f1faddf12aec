package worker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/local/localtest"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/engine/worker"
	"github.com/sulvane/sunreach/internal/engine/worker/workertest"
)

const term = 1

// newLeader returns a replica that has applied one entry, in a Set.
func newLeader(t *testing.T) (*workertest.Replica, *worker.Set) {
	t.Parallel()
	node, set := localtest.NewNode(localtest.NewWorld(), 1), new(worker.Set)
	replica := workertest.Load(t, node, workertest.NewGenesis(node))
	replica.ApplyCalls(term)
	replica.BeginTerm()
	set.Add(replica.Worker)
	return replica, set
}

func commitCalls(replica *workertest.Replica, calls ...*rpc.Call) {
	replica.AddProposal(replica.LastIndex+1, term, slices.Clone(calls))
	replica.ApplyCalls(term, calls...)
	replica.FinishWrites()
}

func TestTurnLeavesItsEffectsToTheEventLoop(t *testing.T) {
	replica, _ := newLeader(t)
	call, summary := replica.NewWrite(t, 1, workertest.MintGold), replica.GetSummary()
	before := *summary
	replica.AddProposal(2, term, []*rpc.Call{call})
	replica.ApplyCalls(term, call)
	if replica.Router.RequireCodes(t); *summary != before || replica.GetProgress().GetChangeTimestamp() != replica.Node.Time.Now() {
		t.Errorf("summary=%+v change_timestamp=%d after the turn; expected only the progress to change", summary, replica.GetProgress().GetChangeTimestamp())
	}
	if !replica.Synchronize() || summary.ProposalIndex != 2 || summary.Timestamp != replica.Node.Time.Now() || replica.Synchronize() {
		t.Errorf("summary=%+v, expected one change, to that of entry 2", summary)
	}
	replica.FinishWrites()
	replica.Router.RequireCodes(t, command.CodeOK)
}

func TestProposalThatAnotherTermReplacesGetsNoResult(t *testing.T) {
	replica, _ := newLeader(t)
	call := replica.NewWrite(t, 1, workertest.MintGold)
	replica.AddProposal(2, term, []*rpc.Call{call})
	replica.ApplyCalls(term+1, replica.NewWrite(t, 2, workertest.MintGold))
	replica.FinishWrites()
	replica.AbandonProposals(replica.Router.RepeatCall)
	if replica.Router.RequireCodes(t); len(replica.Router.Repeated) != 1 || !call.MayHaveEffect {
		t.Errorf("repeated_count=%d may_have_effect=%t, expected 1 and true", len(replica.Router.Repeated), call.MayHaveEffect)
	}
}

func TestPendingWriteOutlivesTheTermAndWaitsUntilItsDeadline(t *testing.T) {
	replica, _ := newLeader(t)
	commitCalls(replica, replica.NewWrite(t, 1, workertest.MintGold))
	replica.Router.RequireCodes(t, command.CodeOK)
	buy := replica.NewWrite(t, 2, fmt.Sprintf(`buy {listing_id: %d quantity: 1 currency: "gold" max_unit_price: 5}`, topology.NewObjectID(localtest.WestShard, 1)))
	buy.Wait = time.Second
	commitCalls(replica, buy)
	replica.EndTerm(replica.Router.RepeatCall)
	replica.ExpireWaiters(buy.SubmittedAt + buy.Wait - 1)
	replica.FinishWrites()
	replica.Router.RequireCodes(t)
	replica.ExpireWaiters(buy.SubmittedAt + buy.Wait)
	replica.FinishWrites()
	replica.Router.RequireCodes(t, command.CodePending)
}

func TestTurnDelayIsTheAgeOfALeadersRunningTurn(t *testing.T) {
	replica, set := newLeader(t)
	set.SubmitReads()
	replica.BeginTurn()
	localtest.AdvanceTime(replica.Node, 7*time.Millisecond)
	during := set.GetTurnDelay()
	if localtest.RunTasks(replica.Node); during != 7*time.Millisecond || set.GetTurnDelay() != 0 {
		t.Errorf("delay=%v during the turn and %v after it, expected 7ms and 0", during, set.GetTurnDelay())
	}
}

func TestReadsBeyondOneTurnWaitForTheNextOrTheEndOfTheTerm(t *testing.T) {
	replica, set := newLeader(t)
	commitCalls(replica, replica.NewWrite(t, 1, workertest.MintGold))
	replica.Router.RequireCodes(t, command.CodeOK)
	const readCount = 1500
	for range readCount {
		replica.AddRead(replica.NewPlayerRead())
	}
	replica.ServeReads(set)
	servedCount := len(replica.Router.Completed)
	if servedCount == 0 || !set.HasUnservedReads() || replica.Router.Completed[0].Response.GetPlayer().GetVersion() != 1 {
		t.Fatalf("served_count=%d has_unserved_reads=%t, expected a part with version 1", servedCount, set.HasUnservedReads())
	}
	if replica.EndTerm(replica.Router.RepeatCall); servedCount+len(replica.Router.Repeated) != readCount || set.HasUnservedReads() {
		t.Errorf("%d reads were served and %d repeated, expected %d in all", servedCount, len(replica.Router.Repeated), readCount)
	}
}

func TestDiskReadOfAnEndedTermIsRepeated(t *testing.T) {
	replica, set := newLeader(t)
	for _, endsTerm := range []bool{false, true} {
		replica.AddRead(&rpc.Call{Query: &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_ReadCatalog{ReadCatalog: &sunreachv1.ReadCatalogRequest{}}}})
		if replica.ServeReads(set); endsTerm {
			replica.EndTerm(replica.Router.RepeatCall)
			replica.BeginTerm()
		}
		localtest.RunTasks(replica.Node)
	}
	if replica.Router.RequireCodes(t, command.CodeOK); len(replica.Router.Repeated) != 1 {
		t.Errorf("repeated_count=%d, expected 1", len(replica.Router.Repeated))
	}
}

func TestPanicOfAReadFailsOnlyThatRead(t *testing.T) {
	replica, set := newLeader(t)
	commitCalls(replica, replica.NewWrite(t, 1, workertest.MintGold))
	replica.Config.IsolatesPanics = true
	replica.Install(replica.Config)
	failing := replica.NewPlayerRead()
	failing.Query.GetGetPlayer().Assets = []string{"gold"}
	view := replica.GetState().GetView()
	assets := view.Catalog
	view.Catalog = nil // The lookup of the asset's name dereferences it.
	replica.AddRead(failing)
	replica.ServeReads(set)
	view.Catalog = assets
	replica.AddRead(replica.NewPlayerRead())
	replica.ServeReads(set)
	replica.Router.RequireCodes(t, command.CodeOK, command.CodeInternal, command.CodeOK)
}
