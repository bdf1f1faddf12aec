package replicastore

import (
	"errors"
	"reflect"
	"testing"

	"github.com/sulvane/sunreach/internal/base/kv"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/platform/storage/memory"
)

func TestJointConsensusNeedsBothMajorities(t *testing.T) {
	t.Parallel()
	joint := Configuration{Voters: []ReplicaID{1, 2, 4}, Outgoing: []ReplicaID{1, 2, 3}, Learners: []ReplicaID{3, 5}}
	for counted, expected := range map[[2]ReplicaID]bool{{1, 2}: true, {1, 4}: false, {1, 3}: false, {1, 5}: false} {
		if actual := joint.HasQuorum(func(replica ReplicaID) bool { return replica == counted[0] || replica == counted[1] }); actual != expected {
			t.Errorf("replicas=%v have is_quorum=%t; expected %t", counted, actual, expected)
		}
	}
	if restored := NewConfiguration(Position{}, nil, joint.ToRaft()); !reflect.DeepEqual(restored.ListMembers(), joint.ListMembers()) || !restored.IsVoter(3) || restored.IsVoter(5) {
		t.Errorf("Raft's form of %+v gives %+v", joint, restored)
	}
}

func TestReaderSeesOneGenerationUntilItIsRetired(t *testing.T) {
	t.Parallel()
	store, expected := memory.NewStore(), Metadata{Position{2, 9}, Configuration{Position{1, 3}, 4, []ReplicaID{1, 2}, []ReplicaID{3}, []ReplicaID{4, 5}, []ReplicaID{5}}}
	for generation := range uint16(3) {
		batch := expected.ToBatch()
		batch.Set([]byte{kv.SpaceState}, []byte{byte(generation)})
		if err := store.Write(GetPrefix(7, generation), batch); err != nil {
			t.Fatal(err)
		}
	}
	reader := &Reader{Source: store, Prefix: GetPrefix(7, 1)}
	metadata, loadError := LoadMetadata(reader)
	records, _, scanError := Records{}.AppendRange(reader, MachineKeys, 100)
	if err := errors.Join(loadError, scanError); err != nil || !reflect.DeepEqual(metadata, expected) || !reflect.DeepEqual(records, Records{}.Append([]byte{kv.SpaceState}, []byte{1})) {
		t.Errorf("got metadata=%+v, records=%x and error=%v; expected %+v and one record", metadata, records, err, expected)
	}
	reader.Retire()
	if _, err := reader.Get([]byte{kv.SpaceState}); !errors.Is(err, ErrNoReplica) {
		t.Errorf("a retired reader returned error=%v; expected ErrNoReplica", err)
	}
}

// unitLayout has a unit for each second byte.
type unitLayout struct{ HistoryLayout }

func (unitLayout) GetUnitPrefix(key []byte) []byte { return key[:2:2] }

func TestReplicaSuppliesNoUnitThatItHasOnlyBegun(t *testing.T) {
	t.Parallel()
	formatRange := func(lower, upper string) kv.Range { return kv.Range{Lower: []byte(lower), Upper: []byte(upper)} }
	missing := MissingHistory{Ranges: kv.Ranges{formatRange("h35", "h6")}, SourceIndex: 9}
	for _, test := range []struct {
		keys, expected  kv.Range
		checkpointIndex uint64
	}{
		{formatRange("h1", "h9"), formatRange("h1", "h3"), 9},
		{formatRange("h6", "h9"), formatRange("h6", "h9"), 9},
		{formatRange("h3", "h9"), kv.Range{}, 9},
		{formatRange("h1", "h9"), kv.Range{}, 8},
	} {
		if stored, hasKeys := missing.TrimToStored(unitLayout{}, test.keys, test.checkpointIndex); !reflect.DeepEqual(stored, test.expected) || hasKeys != (stored.Lower != nil) {
			t.Errorf("of keys=%s at checkpoint_index=%d the replica has %s; expected %s", test.keys, test.checkpointIndex, stored, test.expected)
		}
	}
	reader := PartialReader{Source: memory.NewStore(), Missing: missing.Ranges}
	if _, err := reader.Get([]byte("h4")); !errors.Is(err, ErrHistoryMissing) {
		t.Errorf("a missing key has error=%v; expected ErrHistoryMissing", err)
	}
}

func TestStoreBelongsToOneNodeAndWorld(t *testing.T) {
	t.Parallel()
	store, world := memory.NewStore(), &topology.World{Epoch: 7}
	if err := errors.Join(ClaimStore(store, 1, world), ClaimStore(store, 1, world)); err != nil {
		t.Fatal(err)
	}
	if nodeError, epochError := ClaimStore(store, 2, world), ClaimStore(store, 1, &topology.World{Epoch: 8}); nodeError == nil || epochError == nil {
		t.Errorf("another node got error=%v, and another world error=%v; expected both to be refused", nodeError, epochError)
	}
}

func TestTruncatedRecordIsNotVisited(t *testing.T) {
	t.Parallel()
	records, count := Records{}.Append([]byte("a"), []byte("1")).Append([]byte("b"), []byte("2")), 0
	if err := records[:len(records)-1].Visit(func(_, _ []byte) { count++ }); err == nil || count != 1 {
		t.Errorf("got error=%v after record_count=%d; expected an error after 1", err, count)
	}
}
