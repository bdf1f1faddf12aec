package main

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

const echoInterval = 5 * time.Millisecond

// echoProbe times round trips of TCP on the links that a cell uses. It is open-loop, as the benchmark is.
type echoProbe struct {
	mutex sync.Mutex
	// roundTrips is indexed by the Unix second for which a probe was scheduled.
	roundTrips map[int64][]time.Duration
}

func serveEchoes(listener net.Listener) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			_, _ = io.Copy(connection, struct{ io.Reader }{connection}) // The prober reconnects.
		}()
	}
}

func (p *echoProbe) probePeer(address string) {
	for ; ; time.Sleep(time.Second) {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			continue
		}
		go func() {
			for next := time.Now(); binary.Write(connection, binary.LittleEndian, next.UnixNano()) == nil; time.Sleep(time.Until(next)) {
				next = next.Add(echoInterval)
			}
		}()
		for scheduledAt := int64(0); binary.Read(connection, binary.LittleEndian, &scheduledAt) == nil; {
			second := scheduledAt / int64(time.Second)
			p.mutex.Lock()
			p.roundTrips[second] = append(p.roundTrips[second], time.Since(time.Unix(0, scheduledAt)))
			p.mutex.Unlock()
		}
		_ = connection.Close() // It has failed.
	}
}

// takeQuantiles returns the highest median and p99 of the seconds since the previous call, in seconds.
func (p *echoProbe) takeQuantiles() (median, p99 float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, durations := range p.roundTrips {
		slices.Sort(durations)
		median, p99 = max(median, getQuantile(durations, 0.5).Seconds()), max(p99, getQuantile(durations, 0.99).Seconds())
	}
	clear(p.roundTrips)
	return median, p99
}

func getQuantile[T any](sorted []T, share float64) T {
	return sorted[min(int(share*float64(len(sorted))), len(sorted)-1)]
}
