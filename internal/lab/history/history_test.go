package history

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/hlc"
	"github.com/sulvane/sunreach/internal/base/topology"
)

var testSetup = Setup{Layout: topology.Layout{{Name: "europe", ShardCount: 1}}}

func newTransfer(index int) Write {
	return Write{
		Call: Call{Invoked: hlc.Timestamp(1e15 + index*7%1000), Completed: hlc.Timestamp(1e15 + 2000 + index)},
		Request: &sunreachv1.WriteRequest{
			Player:         fmt.Sprint("europe:", index*7919%1000003),
			IdempotencyKey: fmt.Sprintf("01941f29-7c00-7000-8000-%012x", uint64(index)*0x9e3779b97f4a7c15>>16),
			Operation: &sunreachv1.WriteRequest_Transfer{Transfer: &sunreachv1.Transfer{
				Recipient: fmt.Sprint("europe:", index*104729%1000003),
				Amounts:   []*sunreachv1.Amount{{Asset: "gold", Quantity: int64(index % 100)}},
			}},
		},
		Response: &sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome_OUTCOME_OK, Version: uint64(index), Timestamp: 1e15},
	}
}

func recordTransfers(firstIndex, count int) []byte {
	var output bytes.Buffer
	recorder := NewRecorder(&output)
	recorder.RecordSetup(testSetup)
	writer := recorder.NewWriter()
	for index := range count {
		write := newTransfer(firstIndex + index)
		writer.RecordWrite(write.Request, write.Response, write.Call)
	}
	writer.RecordPlayer(PhaseFinal, &PlayerState{Holdings: []Holding{{Stack: Stack{Asset: 1, Quantity: 5}}}})
	writer.Flush()
	return output.Bytes()
}

func scanHistory(encoded []byte, visit func(int, Write)) error {
	history, err := Open(bytes.NewReader(encoded), int64(len(encoded)))
	if err != nil {
		return err
	}
	if err := history.ScanPlayers(PhaseFinal, 1, func(int, *PlayerState) {}); err != nil {
		return err
	}
	return history.ScanWrites(false, 1, func(encoded EncodedWrite) error {
		write, err := encoded.Decode()
		visit(0, write)
		return err
	})
}

func TestConcatenationMergesHistories(t *testing.T) {
	const countPerPart = 5000
	index := 0
	err := scanHistory(slices.Concat(recordTransfers(0, countPerPart), recordTransfers(countPerPart, countPerPart)), func(_ int, write Write) {
		expected := newTransfer(index)
		if write.Call != expected.Call || !proto.Equal(write.Request, expected.Request) || !proto.Equal(write.Response, expected.Response) {
			t.Errorf("write %d is %v, expected %v", index, write, expected)
		}
		index++
	})
	if err != nil || index != 2*countPerPart {
		t.Fatalf("scanned %d writes with error %v, expected %d", index, err, 2*countPerPart)
	}
}

func TestDamagedHistoryIsRejected(t *testing.T) {
	for expectedError, damage := range map[string]func([]byte) []byte{
		"truncated":        func(data []byte) []byte { return data[:len(data)-1] },
		"checksum":         func(data []byte) []byte { data[len(data)-1] ^= 1; return data },
		"format version 9": func(data []byte) []byte { data[len(blockMagic)] = 9; return data },
		"magic":            func([]byte) []byte { return []byte("this is not a history") },
		"no setup":         func([]byte) []byte { return nil },
	} {
		err := scanHistory(damage(recordTransfers(0, 10)), func(int, Write) {})
		if err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("error is %v, expected one containing %q", err, expectedError)
		}
	}
}

func TestPopulationHoldingsAreDistinct(t *testing.T) {
	population := Population{PlayerCounts: []uint64{1000}, Items: []uint32{10, 11, 12, 13, 14, 15, 16, 17}, MeanStackCount: 4, StackQuantity: 3}
	stackCount := 0
	for account := range uint64(1002) {
		stacks := population.AppendHoldings(nil, topology.PlayerID{Account: account})
		stackCount += len(stacks)
		slices.SortFunc(stacks, func(a, b Stack) int { return int(a.Asset) - int(b.Asset) })
		if isSeeded := account >= 1 && account <= 1000; (len(stacks) > 0) != isSeeded || len(slices.Compact(slices.Clone(stacks))) != len(stacks) {
			t.Fatalf("account %d has stacks %v", account, stacks)
		}
	}
	if stackCount < 3800 || stackCount > 4200 {
		t.Errorf("1000 players have %d stacks, expected about 4000", stackCount)
	}
}

func FuzzScanRecords(f *testing.F) {
	f.Add([]byte{2, 2, 0, 0})
	f.Fuzz(func(t *testing.T, records []byte) {
		for kind := range blockKindCount {
			_ = scanHistory(appendBlock(recordTransfers(0, 1), kind, records), func(_ int, write Write) {
				if write.Request == nil || write.Response == nil {
					t.Error("visited a write with a nil message")
				}
			})
		}
	})
}

func BenchmarkRecordWrite(b *testing.B) {
	writes := make([]Write, 8192)
	for index := range writes {
		writes[index] = newTransfer(index)
	}
	writer := NewRecorder(io.Discard).NewWriter()
	for index := 0; b.Loop(); index++ {
		write := &writes[index%len(writes)]
		writer.RecordWrite(write.Request, write.Response, write.Call)
	}
	b.ReportMetric(float64(len(recordTransfers(0, len(writes))))/float64(len(writes)), "file-bytes/op")
}
