package replication

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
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

func FuzzDecodeFrame(f *testing.F) {
	members := configuration{position: position{2, 5}, worldVersion: 6, voters: []replicaID{1, 2}, outgoing: []replicaID{3}, learners: []replicaID{4}}
	sample := encodeFrame(frameHeader{1, 2, 3, 4, 5, true}, []message{
		delayReport{InboundDelay: -1, QuorumRoundTrip: 2},
		delayReport{-1, 2, true, 3, 4, 5},
		raftMessage{7, &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(4)), Index: new(uint64(7)), Entries: listSampleEntries()}},
		&probe{shard: 7, sender: 1, sentAt: 2},
		&report{7, 1, 2, 3, 4, 5, position{6, 7}, members, position{8, 9}, true, false},
		&snapshotChunk{7, 1, 2, 3, 4, 5, true, checkpointMetadata{position{6, 7}, members}, []byte("records")},
		&snapshotAcknowledgement{shard: 7, transferID: 1, nextSequence: 2},
		&historyRequest{shard: 7, minIndex: 1, keys: machineKeys, isVerification: true},
		&historyChunk{shard: 7, index: 1, source: 2, keys: machineKeys, isVerification: true},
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
	frame := encodeFrame(frameHeader{}, nil)
	frame[0]++
	if _, _, err := decodeFrame(frame); err == nil || !strings.Contains(err.Error(), "version=2") {
		t.Errorf("decodeFrame returned %v; expected it to name version=2", err)
	}
}

// Zero means no data, and the largest value bounds the deletion of unused generations.
func TestGenerationSkipsReservedAndCurrentValues(t *testing.T) {
	host := &Host{lastGeneration: math.MaxUint16 - 1}
	if generation := host.allocateGeneration(1); generation != 2 {
		t.Errorf("generation=%d; expected 2", generation)
	}
}
