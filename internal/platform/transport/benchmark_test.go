package transport_test

import (
	"fmt"
	"testing"

	"github.com/sulvane/sunreach/internal/base/cputime"
	"github.com/sulvane/sunreach/internal/platform/transport"
)

// BenchmarkRoundTrip sends a frame over TLS and waits for a short answer, as a
// commit round does. The CPU time is that of both nodes, for both frames.
func BenchmarkRoundTrip(b *testing.B) {
	for _, sizeBytes := range []int{100, 4 << 10, 256 << 10} {
		b.Run(fmt.Sprint(sizeBytes), func(b *testing.B) {
			n := newNetwork(b)
			n.enableTLS(b)
			n.configs[0].Proxy, n.configs[1].Proxy = transport.Proxy{}, transport.Proxy{}
			first, second := n.startEndpoints(b)
			request, answer := make([]byte, sizeBytes), make([]byte, 100)
			exchangeFrames := func() {
				first.Send(2, transport.ClassRaft, request)
				<-second.frames
				second.Send(1, transport.ClassRaft, answer)
				<-first.frames
			}
			exchangeFrames()
			b.ReportAllocs()
			startCPUTime := cputime.GetProcessTime()
			for b.Loop() {
				exchangeFrames()
			}
			b.ReportMetric(float64(cputime.GetProcessTime()-startCPUTime)/float64(b.N), "cpu-ns/op")
		})
	}
}
