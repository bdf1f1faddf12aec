package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/platform/storage/wal"
)

// receiveAppend delivers node 2's entry at index, and commits the one before it.
func (n *scriptedNode) receiveAppend(index uint64) {
	const term = 2
	message := newMessageFromNode2(raftpb.MsgApp, term)
	if message.Index, message.Commit = new(index-1), new(index-1); index > 2 {
		message.LogTerm = new(uint64(term))
	}
	message.Entries = []*raftpb.Entry{{Index: new(index), Term: new(uint64(term)), Data: []byte("command")}}
	n.deliver(2, 2, 0, message)
}

func (n *scriptedNode) countSent(messageType raftpb.MessageType) int {
	return len(slices.DeleteFunc(slices.Clone(n.sent), func(sent raftpb.MessageType) bool { return sent != messageType }))
}

func TestOneWriteAcknowledgesAllQueuedAppendsWithoutACycle(t *testing.T) {
	t.Parallel()
	n := newScriptedNode(t, 1)
	n.receiveAppend(2)
	n.receiveAppend(3)
	n.requireSent(raftpb.MsgAppResp, false, "before the log write")
	if len(n.tasks) != 2 {
		t.Fatalf("%d functions are queued, expected one write and its callback", len(n.tasks))
	}
	n.tasks[0]()
	if count := n.countSent(raftpb.MsgAppResp); count != 2 {
		t.Errorf("the write sent %d acknowledgements, expected 2", count)
	}
}

func TestFailedWriteAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	n := newScriptedNode(t, 1)
	var fatal error
	toggle := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	log, err := wal.Open(errorfs.Wrap(vfs.NewMem(), toggle), "log", wal.Options{SegmentSizeBytes: 4096})
	mustSucceed(err)
	toggle.On()
	n.host.config.Fatal, n.host.config.Log = func(err error) { fatal = err }, log
	n.receiveAppend(2)
	if n.finishTasks(); fatal == nil {
		t.Error("Fatal was not called after a failed log write")
	}
	n.requireSent(raftpb.MsgAppResp, false, "after a failed log write")
}

func TestLocalRecordWaitsForAnAppendOrTheDelay(t *testing.T) {
	t.Parallel()
	for name, endDelay := range map[string]func(*scriptedNode){
		"append": func(n *scriptedNode) { n.receiveAppend(2) },
		"deadline": func(n *scriptedNode) {
			n.host.Advance(time.Millisecond+maxLogWriteDelay, 1)
			n.host.Flush()
		},
	} {
		n := newScriptedNode(t, 1)
		n.host.Advance(time.Millisecond, 1)
		n.host.DelayLogWrite()
		n.host.groups[0].writeRecord(nil, nil)
		if n.host.Flush(); len(n.tasks) != 0 || n.host.GetNextDeadline() > time.Millisecond+maxLogWriteDelay {
			t.Fatalf("%d functions are queued and the deadline is %v, expected none until the delay ends", len(n.tasks), n.host.GetNextDeadline())
		}
		if endDelay(n); len(n.tasks) == 0 {
			t.Errorf("no write started after the %s", name)
		}
	}
}

type recordingMachine struct {
	idleMachine
	appliedIndexes []uint64
}

func (m *recordingMachine) Apply(index, _ uint64, _ []byte) {
	m.appliedIndexes = append(m.appliedIndexes, index)
}

func TestEntryCountsAsAppliedOnceItsTurnHasEnded(t *testing.T) {
	t.Parallel()
	n, machine := newScriptedNode(t, 1), &recordingMachine{}
	n.host.groups[0].data.machine, n.host.config.Tuning.MinOffloadCost = machine, 1
	n.receiveAppend(2)
	n.finishTasks()
	n.receiveAppend(3)
	requireApplied := func(situation string, appliedIndex uint64, expected ...uint64) {
		t.Helper()
		if status := n.host.GetGroupStatus(0); status.AppliedIndex != appliedIndex || !slices.Equal(machine.appliedIndexes, expected) {
			t.Fatalf("%s AppliedIndex=%d and the machine has %v, expected %d and %v", situation, status.AppliedIndex, machine.appliedIndexes, appliedIndex, expected)
		}
	}
	requireApplied("before the worker ran", 1)
	n.host.GetQueue(0).Wait()
	requireApplied("after Wait", 1, 2)
	n.finishTasks()
	requireApplied("after the worker ran", 2, 2)
}
