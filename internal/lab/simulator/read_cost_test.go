package simulator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// cycleRecorder is a rpc.Receiver that keeps the calls of each cycle apart.
type cycleRecorder struct {
	cycles                 [][]*rpc.Call
	submitCount, doneCount int
}

func (r *cycleRecorder) Complete(calls []*rpc.Call) {
	r.cycles, r.doneCount = append(r.cycles, append([]*rpc.Call(nil), calls...)), r.doneCount+len(calls)
}

// submitReads gives the leader of the sender's shard count copies of a query, in one cycle.
func (s *script) submitReads(recorder *cycleRecorder, count int, format string, arguments ...any) {
	query := new(sunreachv1.ReadRequest)
	s.requireNoError(prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), query))
	for range count {
		s.findLeader(s.shard).process.submit(&rpc.Call{Shard: s.shard, Query: query, Receiver: recorder})
	}
	recorder.submitCount += count
}

// requireAnswers waits until each read of recorder has a result.
func (s *script) requireAnswers(recorder *cycleRecorder) {
	s.runUntil(s.now+recoveryTimeout, func() bool { return recorder.doneCount == recorder.submitCount })
	if recorder.doneCount != recorder.submitCount {
		s.failRun("%d of %d reads have a result", recorder.doneCount, recorder.submitCount)
	}
}

func TestSmallInventoriesAreNotChargedForThePageSize(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(0, func(s *script) {
		s.awaitRecovery()
		recorder := new(cycleRecorder)
		s.submitReads(recorder, 1000, "get_player{player:%q}", s.sender)
		if s.requireAnswers(recorder); len(recorder.cycles) != 1 || recorder.cycles[0][999].Response.GetPlayer() == nil {
			s.failRun("1000 reads of two stacks took %d cycles, expected one that answers all", len(recorder.cycles))
		}
	}))
}

func TestLargeReadsTakeBoundedCyclesAndYieldToOtherKeys(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(0, func(s *script) {
		attributes := `{"a":"` + strings.Repeat("x", 1000) + `"}`
		for range 60 {
			serial := s.requireWrite(s.sender, `mint{reason:"seed" amounts{asset:"sword" quantity:1 attributes:%q}}`, attributes).Serial
			s.requireWrite(s.sender, `create_listing{item{asset:"sword" quantity:1 serial:%d} currency:"gold" unit_price:1 duration_ms:3600000}`, serial)
		}
		s.awaitRecovery()
		recorder := new(cycleRecorder)
		s.submitReads(recorder, 200, "list_player_listings{player:%q}", s.sender)
		s.submitReads(recorder, 1, "get_player{player:%q}", s.receiver)
		s.requireAnswers(recorder)
		for index, calls := range recorder.cycles {
			sizeBytes := 0
			for _, call := range calls {
				sizeBytes += call.Response.SizeVT()
				if isBystander := call.Query.GetGetPlayer() != nil; call.Response.GetResult() == nil || isBystander && index > 1 {
					s.failRun("cycle %d answered {%v} with code=%v, expected a result, for the other player within two cycles", index, call.Query, call.Result.Code)
				}
			}
			if sizeBytes > 1200<<10 {
				s.failRun("cycle %d built %d bytes of responses, expected about 1 MiB at most", index, sizeBytes)
			}
		}
	}))
}

func TestLedgerReadsOfOnePlayerOccupyFewWorkers(t *testing.T) {
	t.Parallel()
	reportFailures(t, runCaseVariant(0, func(s *script) {
		leader, recorder := s.getCell()[0].process, new(cycleRecorder)
		s.submitReads(recorder, 2000, "list_ledger_entries{player:%q}", s.sender)
		leader.isDiskStalled = true
		s.runFor(100 * time.Millisecond)
		// Some of the tasks are log writes and checkpoints.
		if taskCount := len(leader.blockedWork); taskCount > 10 || recorder.doneCount > 0 {
			s.failRun("the disk has %d tasks and %d reads have a result, expected at most 10 and none", taskCount, recorder.doneCount)
		}
		leader.isDiskStalled = false
		leader.resumeWork()
		s.requireAnswers(recorder)
	}))
}
