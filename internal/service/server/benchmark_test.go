package server_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/cputime"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/server"
	"github.com/sulvane/sunreach/internal/service/server/servertest"
)

// BenchmarkBatchedTransfer measures the CPU of the Go client and the server
// together, in front of a Backend that does nothing.
func BenchmarkBatchedTransfer(b *testing.B) {
	const outstandingCount = 4096
	world := servertest.Start(b, servertest.Options{NodeCount: 1, Script: func(_ topology.NodeID, call *rpc.Call) bool {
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
	startCPU := cputime.GetProcessTime()
	for index := range outstandingCount {
		submitNext(&client.Call{Write: servertest.NewTransfer(fmt.Sprint("europe:", 500_000+index), ""), Done: submitNext})
	}
	running.Wait()
	b.ReportMetric(float64(cputime.GetProcessTime()-startCPU)/float64(b.N), "cpu-ns/op")
}

// BenchmarkSendWindow measures the same CPU, and the mean latency, at a steady
// 20,000 transfers per second for several values of Options.SendWindow.
func BenchmarkSendWindow(b *testing.B) {
	const interval = 50 * time.Microsecond
	for _, window := range []time.Duration{time.Nanosecond, time.Millisecond, 5 * time.Millisecond} {
		b.Run(window.String(), func(b *testing.B) {
			world := servertest.Start(b, servertest.Options{NodeCount: 1})
			connected, err := client.Connect(b.Context(), client.Options{Addresses: []string{world.Nodes[0].GRPCAddress}, Token: world.Token, SendWindow: window})
			if err != nil {
				b.Fatal(err)
			}
			defer connected.Close()
			var totalLatency atomic.Int64
			var running sync.WaitGroup
			running.Add(b.N)
			request, startTime, startCPU := servertest.NewTransfer("europe:1", ""), time.Now(), cputime.GetProcessTime()
			for index := range b.N {
				if delay := time.Until(startTime.Add(time.Duration(index) * interval)); delay > 0 {
					// time.Sleep rounds up to about 1 ms, which would batch the requests by itself.
					_ = syscall.Nanosleep(&syscall.Timespec{Nsec: int64(delay)}, nil)
				}
				sentAt := time.Now()
				connected.Submit(&client.Call{Write: request, Done: func(*client.Call) {
					totalLatency.Add(int64(time.Since(sentAt)))
					running.Done()
				}})
			}
			running.Wait()
			b.ReportMetric(float64(cputime.GetProcessTime()-startCPU)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(totalLatency.Load())/float64(b.N), "latency-ns")
		})
	}
}

// BenchmarkUnaryWrite measures the same CPU for calls that are admitted one by one.
func BenchmarkUnaryWrite(b *testing.B) {
	for _, role := range []auth.Role{auth.RoleGameServer, auth.RolePlayer} {
		b.Run(string(role), func(b *testing.B) {
			world := servertest.Start(b, servertest.Options{NodeCount: 1, Configure: func(config *server.Config) { config.PlayerRequestsPerSecond = 1 << 30 }})
			subject := map[auth.Role]string{auth.RoleGameServer: "zone", auth.RolePlayer: "europe:1"}[role]
			economy := sunreachv1.NewEconomyServiceClient(dialWithToken(b, world, world.IssueToken(b, role, subject)))
			request, startCPU := servertest.NewTransfer("europe:1", "key"), cputime.GetProcessTime()
			b.ReportAllocs()
			for b.Loop() {
				if response, err := economy.Write(b.Context(), request); response.GetOutcome() != sunreachv1.Outcome_OUTCOME_OK {
					b.Fatal(response, err)
				}
			}
			b.ReportMetric(float64(cputime.GetProcessTime()-startCPU)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkHTTP measures the same CPU for HTTP/JSON, with a client that does little more than its system calls.
func BenchmarkHTTP(b *testing.B) {
	const write = `{"player":"europe:1","idempotency_key":"018f3c5e-7b1a-7c3d-9e4f-0123456789ab","transfer":{"recipient":"europe:2","amounts":[{"asset":"gold","quantity":"5"}]}}`
	formatBatch := func(count int) string {
		return `{"write_ids":[` + strings.Repeat("1,", count-1) + `1],"writes":[` + strings.Repeat(write+",", count-1) + write + "]}"
	}
	for _, testCase := range []struct{ name, target, body string }{
		{"write", "POST /v1/write", write},
		{"get_player", "GET /v1/players/europe:1?assets=gold&page_size=5", ""},
		{"batch_of_4", "POST /v1/batch", formatBatch(4)},
		{"batch_of_100", "POST /v1/batch", formatBatch(100)},
	} {
		b.Run(testCase.name, func(b *testing.B) {
			world := servertest.Start(b, servertest.Options{NodeCount: 1})
			socket, err := net.Dial("tcp", world.Nodes[0].HTTPAddress)
			if err != nil {
				b.Fatal(err)
			}
			defer socket.Close()
			request := fmt.Appendf(nil, "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
				testCase.target, world.Token, len(testCase.body), testCase.body)
			reader, startCPU := bufio.NewReader(socket), cputime.GetProcessTime()
			b.ReportAllocs()
			for b.Loop() {
				_, writeError := socket.Write(request)
				response, err := http.ReadResponse(reader, nil)
				if writeError != nil || err != nil || response.StatusCode != http.StatusOK {
					b.Fatal(response, writeError, err)
				}
				_ = response.Body.Close() // It reads the body to its end.
			}
			b.ReportMetric(float64(cputime.GetProcessTime()-startCPU)/float64(b.N), "cpu-ns/op")
		})
	}
}
