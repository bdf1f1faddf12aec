package archive

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/catalog"
	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/economy"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/economy/economytest"
	"github.com/sulvane/sunreach/internal/platform/storage"
	"github.com/sulvane/sunreach/internal/platform/storage/memory"
)

// measuringStore records the sizes of its batches.
type measuringStore struct {
	storage.Store
	totalBytes, maxBatchBytes int
}

func (s *measuringStore) Write(prefix []byte, batches ...*kv.Batch) error {
	s.totalBytes, s.maxBatchBytes = s.totalBytes+batches[0].SizeBytes(), max(s.maxBatchBytes, batches[0].SizeBytes())
	return s.Store.Write(prefix, batches...)
}

// appendCommand logs and applies an entry with one command of player 1.
func (r *testReplica) appendCommand(request command.Command) command.Result {
	r.now++
	request.Key, request.Player.Account, request.Reason = command.KeyID{High: uint64(r.now.Time().UnixMilli()) << 15, Low: uint64(len(r.log))}, 1, []byte("test")
	var builder economy.EntryBuilder
	var output economy.Output
	builder.AddCommand(request.Append(nil), nil)
	r.appendEntry(builder.Finish(r.now, 0))
	r.state.Apply(uint64(len(r.log))+1, r.log[len(r.log)-1].GetData(), &output)
	economytest.RequireEqual(r.t, "code", output.Results[0].Code, command.CodeOK)
	return output.Results[0]
}

func (r *testReplica) appendEntry(data []byte) {
	r.log = append(r.log, &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(len(r.log)) + 2), Data: data})
}

func TestReplayBoundsItsCheckpointsByTheStateThatTheLogProduces(t *testing.T) {
	t.Parallel()
	const itemCount = 64
	r := newTestReplica(t)
	r.applyMints(1)
	term := r.beginTerm()
	r.upload(term)
	state := command.ItemState{Attributes: bytes.Repeat([]byte("a"), 1000)}
	minted := r.appendCommand(command.Command{Operation: command.OperationMint, Credits: []command.Amount{
		{Asset: catalog.GetDefault().FindAsset("iron_sword").ID, Quantity: itemCount, Attributes: state.Append(nil)},
	}})
	for round := range int64(700) {
		exchange := command.Command{Operation: command.OperationExchange}
		for offset := range uint64(itemCount) {
			exchange.Updates = append(exchange.Updates, command.ItemUpdate{Serial: minted.Reference + offset, Properties: []command.Property{{Name: []byte("wear"), Value: round}}})
		}
		r.appendCommand(exchange)
	}
	economytest.RequireNoError(t, term.uploadAll(t.Context()))
	cut, err := r.findCut(r.now)
	economytest.RequireNoError(t, err)
	store := &measuringStore{Store: memory.NewStore()}
	replay := Replay{Chain: cut.Chains[0], Limit: r.now, Store: store, Prefix: testPrefix}
	_, err = replay.Run(t.Context(), r.archive)
	economytest.RequireNoError(t, err)
	economytest.RequireEqual(t, "hash", replay.state.GetHash(), r.state.GetHash())
	if store.totalBytes <= replayCheckpointBytes || store.maxBatchBytes > replayCheckpointBytes {
		t.Errorf("total_bytes=%d max_batch_bytes=%d, expected only the total to exceed %d", store.totalBytes, store.maxBatchBytes, replayCheckpointBytes)
	}
}
