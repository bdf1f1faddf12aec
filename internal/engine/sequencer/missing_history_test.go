package sequencer

import (
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/local/localtest"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/engine/worker/workertest"
)

// failingReader returns err for every read, unless err is nil.
type failingReader struct {
	kv.Reader
	err error
}

func (r *failingReader) Get(key []byte) ([]byte, error) {
	if r.err != nil {
		return nil, r.err
	}
	return r.Reader.Get(key)
}

func (r *failingReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if r.err != nil {
		return r.err
	}
	return r.Reader.Scan(lower, upper, visit)
}

// The missing history may have the key, which must not execute twice.
func TestWriteIsRefusedWhileTheHistoryOfItsKeyIsMissing(t *testing.T) {
	t.Parallel()
	node := localtest.NewNode(localtest.NewWorld(), 1)
	records := &failingReader{Reader: workertest.NewGenesis(node)}
	replica := workertest.Load(t, node, records)
	replica.ApplyCalls(testTerm)
	s := startSequencer(t, replica)
	request := command.Command{Operation: command.OperationAbandonKey, Player: topology.PlayerID{Account: 1}, IsVariantKnown: true}
	request.Key = command.NewKeyID(request.Player, "order-1")
	proposeRequest := func() {
		call := new(rpc.Call)
		call.SetCommand(request.Append(nil))
		s.sequencer.AcceptCall(call)
		s.sequencer.StartLookups()
		localtest.RunTasks(node)
		s.sequencer.Propose(false)
	}
	records.err = replicastore.ErrHistoryMissing
	proposeRequest()
	if s.RequireCodes(t, command.CodeUnavailable); len(s.entries) != 0 {
		t.Fatalf("entry_count=%d without the history, expected 0", len(s.entries))
	}
	records.err = nil
	proposeRequest()
	s.finishCycle()
	s.RequireCodes(t, command.CodeKeyAbandoned)
}
