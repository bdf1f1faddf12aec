package replication

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/repair"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

func encodeFrame(header frameHeader, messages []message) []byte {
	frame := header.appendTo(nil)
	for _, encoded := range messages {
		frame = encoded.appendTo(frame)
	}
	return frame
}

func encodeLogBatch(records []logRecord) (payload []byte) {
	for index := range records {
		payload = records[index].appendTo(payload)
	}
	return payload
}

func listSampleEntries() []*raftpb.Entry {
	return []*raftpb.Entry{
		{Term: new(uint64(3)), Index: new(uint64(8))},
		{Term: new(uint64(4)), Index: new(uint64(9)), Type: raftpb.EntryConfChangeV2.Enum(), Data: []byte("change")},
	}
}

// checkRoundTrip checks that whatever decodes has an encoding that decodes to
// the same value. transcode decodes its input and encodes the result.
func checkRoundTrip(f *testing.F, sample []byte, transcode func([]byte) ([]byte, error)) {
	if encoded, err := transcode(sample); err != nil || !bytes.Equal(encoded, sample) {
		f.Fatalf("sample %x became %x with error %v", sample, encoded, err)
	}
	f.Add(sample)
	f.Fuzz(func(t *testing.T, input []byte) {
		first, err := transcode(input)
		if err != nil {
			return
		}
		if second, err := transcode(first); err != nil || !bytes.Equal(first, second) {
			t.Errorf("encoding %x became %x with error %v", first, second, err)
		}
	})
}

func newSampleChunk() *catchup.Chunk {
	metadata := replicastore.Metadata{Applied: position{Term: 6, Index: 7}, Configuration: configuration{Voters: []replicaID{1, 2}}}
	return &catchup.Chunk{Address: catchup.Address{From: 1, To: 2, Term: 3}, TransferID: 4, Sequence: 5, IsLast: true, Payload: append(metadata.AppendTo(nil), "records"...)}
}

func newSampleStatus(messageType raftpb.MessageType) replicaStatus {
	heartbeat := &raftpb.Message{Type: &messageType, From: new(uint64(1)), To: new(uint64(2)), Term: new(uint64(3)), Commit: new(uint64(4))}
	if messageType == raftpb.MsgHeartbeat {
		return replicaStatus{shard: 7, heartbeat: heartbeat, commitIndex: 5, replicatedIndex: 6}
	}
	return replicaStatus{shard: 7, heartbeat: heartbeat, commitIndex: 5, appliedIndex: 5, mayLackHistory: true, isDiskNearlyFull: true}
}

func FuzzDecodeFrame(f *testing.F) {
	members := configuration{Position: position{Term: 2, Index: 5}, WorldVersion: 6, Voters: []replicaID{1, 2}, Outgoing: []replicaID{3}, Learners: []replicaID{4, 5}, Suspended: []replicaID{5}}
	sample := encodeFrame(frameHeader{1, 2, 3, 4, 5, true}, []message{
		conditionReport{-1, 2, 3, 4, 5},
		newSampleStatus(raftpb.MsgHeartbeatResp),
		raftMessage{7, &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(4)), Index: new(uint64(7)), Entries: listSampleEntries()}},
		&probe{shard: 7, sender: 1, sentAt: 2},
		absenceQuery{7, 1}, absenceAnswer{7, 1, members}, invitation{7}, heldStepReport(8),
		relayedFrame{1, 2, true, []byte("frame")}, snapshotNotice{7, 1},
		logRequest{7, position{Term: 1, Index: 2}, 3}, logResponse{7, position{Term: 3, Index: 7}, 5, listSampleEntries()},
		&report{7, 1, 2, 3, 4, 5, position{Term: 6, Index: 7}, members, position{Term: 8, Index: 9}, true, false, 0},
		stateMessage{7, newSampleChunk()},
		stateMessage{7, catchup.Version3Chunk{Chunk: newSampleChunk()}},
		stateMessage{7, &catchup.Acknowledgement{TransferID: 1, NextSequence: 2}},
		stateMessage{7, &repair.Request{Mode: repair.ModeTransfer, MinIndex: 1, Keys: replicastore.MachineKeys}},
		stateMessage{7, &repair.Response{Mode: repair.ModeVerification, Index: 1, Source: 2, Keys: replicastore.MachineKeys}},
	})
	checkRoundTrip(f, sample, func(frame []byte) ([]byte, error) {
		header, messages, err := decodeFrame(frame)
		return encodeFrame(header, messages), err
	})
}

func FuzzDecodeLogBatch(f *testing.F) {
	sample := encodeLogBatch([]logRecord{{durableState{1, 2, 3, 4, 5, 6}, true, listSampleEntries()}, {durableState: durableState{shard: 7}}})
	checkRoundTrip(f, sample, func(payload []byte) ([]byte, error) {
		records, err := decodeLogBatch(payload)
		return encodeLogBatch(records), err
	})
}

func TestNewerFrameVersionIsRefused(t *testing.T) {
	t.Parallel()
	frame := encodeFrame(frameHeader{}, nil)
	frame[0]++
	if _, _, err := decodeFrame(frame); err == nil || !strings.Contains(err.Error(), "version=2") {
		t.Errorf("decodeFrame returned %v; expected it to name version=2", err)
	}
}

// Zero means no data, and the largest value bounds the deletion of unused generations.
func TestGenerationSkipsReservedAndCurrentValues(t *testing.T) {
	t.Parallel()
	host := &Host{lastGeneration: math.MaxUint16 - 1}
	if generation := host.allocateGeneration(1); generation != 2 {
		t.Errorf("generation=%d; expected 2", generation)
	}
}
