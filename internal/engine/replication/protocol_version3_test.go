package replication

import (
	"encoding/hex"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/engine/catchup"
	"github.com/sulvane/sunreach/internal/engine/repair"
	"github.com/sulvane/sunreach/internal/engine/replicastore"
)

// The expected bytes are those that commit 959f11a encodes.
func TestVersion3MessagesKeepTheirEncoding(t *testing.T) {
	t.Parallel()
	version3, keys := selectProtocol(format.Version3), replicastore.MachineKeys
	for _, test := range []struct {
		sent     message
		expected string
	}{
		{version3.encodeStatus(newSampleStatus(raftpb.MsgHeartbeat)), "00070801020300060405000000"},
		{version3.encodeStatus(newSampleStatus(raftpb.MsgHeartbeatResp)), "00070901020301050401010000"},
		{stateMessage{7, catchup.Version3Chunk{Chunk: newSampleChunk()}}, "030701020304050106070000000201020000077265636f726473"},
		{stateMessage{7, catchup.Version3Acknowledgement{Acknowledgement: &catchup.Acknowledgement{TransferID: 1, NextSequence: 2}}}, "04070102"},
		{stateMessage{7, &repair.Request{Mode: version3.historyCopyMode, MinIndex: 1, Keys: keys}}, "070701010101ff"},
		{stateMessage{7, &repair.Request{Mode: repair.ModePartial, MinIndex: 1, Keys: keys}}, "090701010101ff"},
		{stateMessage{7, &repair.Request{Mode: repair.ModeVerification, MinIndex: 1, Keys: keys}}, "0b0701010101ff"},
		{stateMessage{7, &repair.Response{Mode: repair.ModeSingle, Index: 1, Source: 2, Keys: keys, Records: []byte("r")}}, "08070102010101ff0172"},
		{stateMessage{7, &repair.Response{Mode: repair.ModePartial, Index: 1, Source: 2, Keys: keys}}, "0a070102010101ff00"},
		{stateMessage{7, &repair.Response{Mode: repair.ModeVerification, Index: 1, Source: 2, Keys: keys}}, "0c070102010101ff00"},
		{conditionReport{-1, 2, 3, 4, 5}, "0600ffffffffffffffff02030405"},
	} {
		if encoded := hex.EncodeToString(test.sent.appendTo(nil)); encoded != test.expected {
			t.Errorf("%+v has encoding=%s; expected %s", test.sent, encoded, test.expected)
		}
	}
}

func TestStatusIsTheSameInBothProtocols(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version3, format.Version4} {
		for _, messageType := range []raftpb.MessageType{raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp} {
			expected := newSampleStatus(messageType)
			_, messages, err := decodeFrame(encodeFrame(frameHeader{}, []message{selectProtocol(version).encodeStatus(expected)}))
			mustSucceed(err)
			actual := messages[0].(replicaStatus)
			commitIndex := actual.heartbeat.GetCommit()
			if actual.heartbeat = expected.heartbeat; actual != expected || commitIndex != 4 {
				t.Errorf("version=%d delivers %+v with commit=%d; expected %+v and 4", version, actual, commitIndex, expected)
			}
		}
	}
}
