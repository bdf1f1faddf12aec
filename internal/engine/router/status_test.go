package router

import (
	"slices"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
)

func TestRefusalsCountAsNeitherReadsNorWriteLatency(t *testing.T) {
	for code, expectedCount := range map[command.Code]uint64{command.CodeOK: 1, command.CodeUnavailable: 0, command.CodeOverloaded: 0} {
		var recorded statistics
		recorded.recordCall(&rpc.Call{Result: command.Result{Code: code}}, time.Millisecond)
		recorded.recordCall(&rpc.Call{Command: []byte{1}, Result: command.Result{Code: code}}, time.Millisecond)
		if latencyCount := slices.Max(recorded.writeLatencyBuckets[:]); recorded.readCount != expectedCount || latencyCount != expectedCount || recorded.writeCounts[code] != 1 {
			t.Errorf("code=%s: %d reads, %d latencies and %d writes; expected %d, %[5]d and 1", code, recorded.readCount, latencyCount, recorded.writeCounts[code], expectedCount)
		}
	}
}
