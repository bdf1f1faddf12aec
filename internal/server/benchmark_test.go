package server_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/server/servertest"
	"github.com/sulvane/sunreach/internal/shard"
	"github.com/sulvane/sunreach/internal/topology"
)

func getProcessCPU(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkBatchedTransfer measures the CPU of the Go client and the server
// together, in front of a Backend that does nothing.
func BenchmarkBatchedTransfer(b *testing.B) {
	const outstandingCount = 4096
	world := servertest.Start(b, servertest.Options{NodeCount: 1, Script: func(_ topology.NodeID, call *shard.Call) bool {
		call.Result = command.Result{Code: command.CodeOK, Operation: command.OperationTransfer, Version: 1000, Timestamp: 1 << 50}
		return true
	}})
	connected, err := client.Connect(b.Context(), client.Options{Addresses: []string{world.Nodes[0].GRPCAddress}, Token: world.Token})
	if err != nil {
		b.Fatal(err)
	}
	defer connected.Close()
	var remainingCount atomic.Int64
	var running sync.WaitGroup
	submitNext := func(call *client.Call) {
		if call.AttemptCount > 0 && call.WriteResponse.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
			b.Error(&call.WriteResponse)
		}
		if remainingCount.Add(-1) >= 0 {
			connected.Submit(call)
		} else {
			running.Done()
		}
	}
	remainingCount.Store(int64(b.N))
	running.Add(outstandingCount)
	b.ReportAllocs()
	b.ResetTimer()
	startCPU := getProcessCPU(b)
	for index := range outstandingCount {
		submitNext(&client.Call{Write: servertest.NewTransfer(fmt.Sprint("europe:", 500_000+index), ""), Done: submitNext})
	}
	running.Wait()
	b.ReportMetric(float64(getProcessCPU(b)-startCPU)/float64(b.N), "cpu-ns/op")
}
