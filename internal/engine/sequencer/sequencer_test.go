package sequencer

import (
	"errors"
	"log/slog"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/ledger"
	"github.com/sulvane/sunreach/internal/economy/outbox"
	"github.com/sulvane/sunreach/internal/engine/local/localtest"
	"github.com/sulvane/sunreach/internal/engine/relay"
	"github.com/sulvane/sunreach/internal/engine/replication"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/engine/worker"
	"github.com/sulvane/sunreach/internal/engine/worker/workertest"
)

const testTerm = 1

// testShard is a Sequencer's Log, Router and DivergenceCheck.
type testShard struct {
	*testing.T
	*workertest.Router
	replica   *workertest.Replica
	sequencer *Sequencer
	// entries are proposed and not applied.
	entries        [][]byte
	proposeError   error
	status         replication.GroupStatus
	lastTicket     uint64
	isDiskFull     bool
	isUnchecked    bool
	sentCount      int
	suspectedCount int
}

func (s *testShard) Propose(_ topology.ShardID, data []byte) (uint64, error) {
	if s.proposeError == nil {
		s.entries = append(s.entries, slices.Clone(data))
	}
	return s.replica.LastIndex + uint64(len(s.entries)), s.proposeError
}

func (s *testShard) RequestRead(topology.ShardID) uint64 {
	s.lastTicket++
	return s.lastTicket
}

func (s *testShard) IsDiskCriticallyFull() bool                                { return false }
func (s *testShard) IsDiskNearlyFull() bool                                    { return s.isDiskFull }
func (s *testShard) DeferCall(call *rpc.Call)                                  { s.RepeatCall(call) }
func (s *testShard) SendSegment(segment relay.Segment)                         { s.sentCount += segment.Count }
func (*testShard) ReturnSegment(relay.Segment, topology.NodeID)                {}
func (*testShard) RouteAcknowledgement(topology.NodeID, relay.Acknowledgement) {}
func (*testShard) GetPath(topology.ShardID) relay.Path                         { return relay.Path{} }
func (*testShard) GetAcknowledgementDelay(topology.ShardID) time.Duration      { return 0 }
func (*testShard) ReportUnresponsive(topology.ShardID)                         {}
func (*testShard) HasSeenService() bool                                        { return true }
func (*testShard) MayPropose() bool                                            { return true }
func (s *testShard) MayExchangeMessages(topology.ShardID) bool                 { return !s.isUnchecked }
func (s *testShard) AddSuspectPosition(outbox.ChannelPosition)                 { s.suspectedCount++ }
func (*testShard) HasSuspectPositions() bool                                   { return false }
func (*testShard) AddToEntry(*economy.EntryBuilder)                            {}

func newTestShard(t *testing.T) *testShard {
	node := localtest.NewNode(localtest.NewWorld(), 1)
	replica := workertest.Load(t, node, workertest.NewGenesis(node))
	replica.ApplyCalls(testTerm)
	return startSequencer(t, replica)
}

func startSequencer(t *testing.T, replica *workertest.Replica) *testShard {
	s := &testShard{T: t, Router: replica.Router, replica: replica, status: replication.GroupStatus{IsServing: true}}
	shared := &Shared{Node: replica.Node, Log: s, Router: s, Workers: new(worker.Set), FillEntropy: func([]byte) {}}
	shared.Workers.Add(replica.Worker)
	s.sequencer = New(shared, &Replica{Worker: replica.Worker, Check: s}, testTerm)
	return s
}

func (s *testShard) proposeWrite(keyNumber int, operation string) *rpc.Call {
	call := s.replica.NewWrite(s.T, keyNumber, operation)
	localtest.AdvanceTime(s.replica.Node, time.Millisecond)
	s.sequencer.AcceptCall(call)
	s.sequencer.Propose(false)
	return call
}

// finishCycle applies the proposed entries, and continues as shard.Engine does.
func (s *testShard) finishCycle() {
	for _, entry := range s.entries {
		s.replica.LastIndex++
		s.replica.Apply(s.replica.LastIndex, testTerm, entry)
	}
	s.entries = nil
	s.sequencer.FinishTurn()
	s.sequencer.ObserveStatus(s.status)
	s.replica.FinishWrites()
	s.sequencer.SendMessages()
	s.replica.ServeReads(s.sequencer.shared.Workers)
}

func TestWritesQueueBehindTheUnappliedProposals(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	for keyNumber := range maxProposalCount + 2 {
		s.proposeWrite(keyNumber, workertest.MintGold)
	}
	if len(s.entries) != maxProposalCount || s.sequencer.HasWork() {
		t.Fatalf("entry_count=%d has_work=%t, expected %d and false", len(s.entries), s.sequencer.HasWork(), maxProposalCount)
	}
	s.finishCycle()
	s.RequireCodes(t, slices.Repeat([]command.Code{command.CodeOK}, maxProposalCount)...)
	s.sequencer.Propose(false)
	s.finishCycle()
	s.RequireCodes(t, command.CodeOK, command.CodeOK)
}

func TestRoundDuringATurnIsProposedAtItsEnd(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	s.replica.BeginTurn()
	s.proposeWrite(1, workertest.MintGold)
	if s.sequencer.ProposeMissedRound(); len(s.entries) != 0 || s.sequencer.HasWork() {
		t.Fatalf("entry_count=%d has_work=%t during the turn, expected 0 and false", len(s.entries), s.sequencer.HasWork())
	}
	localtest.RunTasks(s.replica.Node)
	s.sequencer.FinishTurn()
	s.sequencer.ProposeMissedRound()
	s.finishCycle()
	s.RequireCodes(t, command.CodeOK)
}

func TestAbandonmentReportsARecordedRejectionOnlyAfterARead(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	s.proposeWrite(1, `transfer {recipient: "west:2" amounts {asset: "gold" quantity: 1}}`)
	s.finishCycle()
	s.RequireCodes(t, command.CodePlayerNotFound)
	abandonment := s.replica.NewWrite(t, 1, "abandon_key {}")
	abandonment.Origin = 2
	s.sequencer.AcceptCall(abandonment)
	s.sequencer.RequestReads()
	s.finishCycle()
	s.RequireCodes(t)
	s.status.ConfirmedReadTicket++
	s.finishCycle()
	s.RequireCodes(t, command.CodePlayerNotFound)
}

func TestReadWaitsForARoundThatStartsAfterIt(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	for range 2 {
		s.sequencer.AcceptCall(s.replica.NewPlayerRead())
		s.sequencer.RequestReads()
	}
	s.finishCycle()
	for s.RequireCodes(t); s.status.ConfirmedReadTicket < 2; s.RequireCodes(t, command.CodeOK) {
		s.status.ConfirmedReadTicket++
		s.finishCycle()
	}
}

func TestFullDiskRefusesNewWritesAndAnswersRetriesWithoutAnEntry(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	s.proposeWrite(1, workertest.MintGold)
	s.finishCycle()
	s.isDiskFull = true
	s.proposeWrite(1, workertest.MintGold)
	s.proposeWrite(2, workertest.MintGold)
	if s.RequireCodes(t, command.CodeOK, command.CodeOK, command.CodeOverloaded); len(s.entries) != 0 {
		t.Errorf("entry_count=%d, expected 0", len(s.entries))
	}
}

func TestEndOfATermReturnsEveryCallAndMarksOnlyTheProposedOnes(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	proposed := s.proposeWrite(1, workertest.MintGold)
	s.proposeError = errors.New("the leadership is being transferred")
	s.proposeWrite(2, workertest.MintGold)
	s.proposeWrite(3, workertest.MintGold)
	s.sequencer.AcceptCall(s.replica.NewPlayerRead())
	s.sequencer.Close()
	if s.RequireCodes(t); len(s.Repeated) != 4 || slices.ContainsFunc(s.Repeated, func(call *rpc.Call) bool { return call.MayHaveEffect != (call == proposed) }) {
		t.Errorf("repeated = %+v, expected 4 calls, of which only the proposed one may have an effect", s.Repeated)
	}
}

func TestMessagesWaitForTheDivergenceCheck(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	s.isUnchecked = true
	s.proposeWrite(1, workertest.MintGold)
	s.proposeWrite(2, `transfer {recipient: "west:2" amounts {asset: "gold" quantity: 1}}`)
	s.finishCycle()
	incoming := relay.Segment{Batch: outbox.Batch{Source: localtest.WestShard, FirstSequence: 1, Count: 1}}
	if s.sentCount != 0 || s.sequencer.AcceptSegment(incoming, 4) {
		t.Fatalf("sent_count=%d, or a segment was taken; expected no exchange", s.sentCount)
	}
	s.isUnchecked = false
	s.sequencer.ReleaseWithheldMessages()
	if s.finishCycle(); s.sentCount != 1 {
		t.Errorf("sent_count=%d after the check, expected 1", s.sentCount)
	}
	s.sequencer.AcceptAcknowledgement(relay.Acknowledgement{Destination: localtest.WestShard, Lane: outbox.LaneTransfer, Sequence: 2})
	if s.suspectedCount != 1 {
		t.Errorf("suspected_count=%d after the acknowledgement of a message that was never sent, expected 1", s.suspectedCount)
	}
}

func TestShedWriteIsRepeatedUnderItsCanonicalKey(t *testing.T) {
	t.Parallel()
	const key = "AAAAAAAA-0000-4000-8000-000000000001"
	request := command.Command{Operation: command.OperationAbandonKey, Player: topology.PlayerID{Account: 1}, IsVariantKnown: true}
	request.Key, request.CanonicalKey = command.NewKeyID(request.Player, key), command.NewCanonicalKeyID(request.Player, key)
	spelled := request.Append(nil)
	for name, testCase := range map[string]struct {
		encoded   []byte
		hasLookup bool
		expected  command.Code
	}{
		"unused spelling":        {spelled, true, command.CodeKeyRedirect},
		"spelling not looked up": {spelled, false, command.CodeOverloaded},
		"canonical spelling":     {command.ReplaceKey(spelled, request.CanonicalKey), true, command.CodeOverloaded},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, call := newTestShard(t), new(rpc.Call)
			if call.SetCommand(testCase.encoded); testCase.hasLookup {
				s.isDiskFull = true
				s.sequencer.AcceptCall(call)
				s.sequencer.StartLookups()
				localtest.RunTasks(s.replica.Node)
			} else {
				s.sequencer.shedCall(call)
			}
			if s.RequireCodes(t, testCase.expected); testCase.expected == command.CodeKeyRedirect && call.Result.GetRedirectKey() != request.CanonicalKey {
				t.Errorf("redirect_key=%v, expected %v", call.Result.GetRedirectKey(), request.CanonicalKey)
			}
		})
	}
}

func loadRestoredReplica(t *testing.T) *workertest.Replica {
	node, restored := localtest.NewNode(localtest.NewWorld(), 1), kv.NewMemory()
	err := kv.ScanRange(workertest.NewGenesis(node), []byte{0}, []byte{math.MaxUint8}, func(key, value []byte) error {
		value, err := economy.MarkRestored(0, localtest.StartTime, key, value)
		restored.Set(key, value)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return workertest.Load(t, node, restored)
}

func TestLargeEntriesHaveAShorterPipeline(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	keyNumber := 0
	for range maxProposalCount {
		for sizeBytes := 0; sizeBytes < maxPipelinedSizeBytes/2; keyNumber++ {
			call := s.replica.NewWrite(t, keyNumber, workertest.MintGold)
			s.sequencer.AcceptCall(call)
			sizeBytes += len(call.Command)
		}
		localtest.AdvanceTime(s.replica.Node, time.Millisecond)
		s.sequencer.Propose(false)
	}
	if len(s.entries) != maxLargeProposalCount {
		t.Errorf("entry_count=%d, expected %d", len(s.entries), maxLargeProposalCount)
	}
	if s.finishCycle(); s.sequencer.unappliedSizeBytes != 0 {
		t.Errorf("unapplied_size_bytes=%d after the apply, expected 0", s.sequencer.unappliedSizeBytes)
	}
}

func TestLeaderHasOneEntryInFlightNearTheEndOfItsLedgerRange(t *testing.T) {
	t.Parallel()
	for age, expectedCount := range map[time.Duration]int{time.Second: 1, 10 * time.Second: maxProposalCount} {
		replica := loadRestoredReplica(t)
		for _, elapsed := range []time.Duration{0, age} {
			replica.Apply(0, testTerm, new(economy.EntryBuilder).Finish(localtest.StartTime.Add(elapsed), 0))
		}
		localtest.AdvanceTime(replica.Node, age)
		s := startSequencer(t, replica)
		for keyNumber := range 2 * maxProposalCount {
			s.proposeWrite(keyNumber, workertest.MintGold)
		}
		if len(s.entries) != expectedCount {
			t.Errorf("%v after the restore, entry_count=%d are in flight, expected %d", age, len(s.entries), expectedCount)
		}
	}
}

func TestLeaderOfARestoredShardWaitsForItsLedgerRange(t *testing.T) {
	t.Parallel()
	const positionsPerMillisecond = 256
	replica := loadRestoredReplica(t)
	node := replica.Node
	applyEntry := func(age time.Duration) {
		replica.Apply(0, testTerm, new(economy.EntryBuilder).Finish(localtest.StartTime.Add(age), 0))
	}
	applyEntry(0)
	for range 10 * positionsPerMillisecond {
		replica.GetState().Ledger().Append(&ledger.Entry{Kind: ledger.KindMint}, nil)
	}
	s := startSequencer(t, replica)
	for elapsed, expected := range map[time.Duration]bool{9 * time.Millisecond: false, 10 * time.Millisecond: true} {
		if node.Now = elapsed; s.sequencer.canPropose() != expected {
			t.Errorf("%v after the last entry, canPropose is %t", elapsed, !expected)
		}
	}
	applyEntry(10 * time.Millisecond)
	if s.finishCycle(); s.sequencer.summary.EntryDelay != 0 {
		t.Errorf("delay = %v, expected none once the shard owns its positions", s.sequencer.summary.EntryDelay)
	}
}

func TestFailedKeyLookupIsLoggedUnlessHistoryIsBeingCopied(t *testing.T) {
	t.Parallel()
	for lookupError, expectedLineCount := range map[error]int{replication.ErrHistoryMissing: 0, errors.New("input/output error"): 1} {
		s, output := newTestShard(t), new(strings.Builder)
		s.replica.Node.Logger = slog.New(slog.NewTextHandler(output, nil))
		s.sequencer.finishLookups([]keyLookup{{acceptedWrite: acceptedWrite{call: s.replica.NewWrite(t, 1, workertest.MintGold)}, err: lookupError}})
		if s.RequireCodes(t, command.CodeUnavailable); strings.Count(output.String(), "\n") != expectedLineCount {
			t.Errorf("error=%v logged %q, expected %d lines", lookupError, output, expectedLineCount)
		}
	}
}

func TestCheckpointBacklogRefusesOnlyNewCostlyWrites(t *testing.T) {
	t.Parallel()
	const mintSwords = `mint {reason: "test" amounts {asset: "iron_sword" quantity: 64}}`
	s := newTestShard(t)
	s.proposeWrite(1, mintSwords)
	s.status.HasCheckpointBacklog = true
	s.finishCycle()
	s.proposeWrite(1, mintSwords)
	s.proposeWrite(2, mintSwords)
	s.proposeWrite(3, workertest.MintGold)
	s.status.HasCheckpointBacklog = false
	s.finishCycle()
	s.proposeWrite(2, mintSwords)
	s.finishCycle()
	s.RequireCodes(t, command.CodeOK, command.CodeOK, command.CodeOverloaded, command.CodeOK, command.CodeOK)
}

func TestFullDiskLeavesTransfersOfOtherCellsWithTheirSenders(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	s.isDiskFull = true
	s.finishCycle()
	receiveMessage := func(source topology.ShardID, lane outbox.Lane) {
		messages := outbox.New(source)
		messages.Append(s.sequencer.shard, lane, []byte{1})
		s.sequencer.AcceptSegment(relay.Segment{Batch: messages.Read(s.sequencer.shard, lane, 1, 1)}, 4)
	}
	requireDequeuedLanes := func(expected ...outbox.Lane) {
		t.Helper()
		var lanes []outbox.Lane
		if s.sequencer.receiver.Dequeue(0, 1, func(batch outbox.Batch) { lanes = append(lanes, batch.Lane) }); !slices.Equal(lanes, expected) {
			t.Fatalf("the next entry has messages of lanes=%v, expected %v", lanes, expected)
		}
	}
	for _, lane := range []outbox.Lane{outbox.LaneMarket, outbox.LaneTransfer, outbox.LaneBacklog} {
		receiveMessage(localtest.WestShard, lane)
	}
	requireDequeuedLanes(outbox.LaneMarket)
	receiveMessage(s.replica.Node.Cell.Shards[0], outbox.LaneTransfer)
	requireDequeuedLanes(outbox.LaneTransfer)
	s.isDiskFull = false
	s.finishCycle()
	requireDequeuedLanes(outbox.LaneTransfer, outbox.LaneBacklog)
}
