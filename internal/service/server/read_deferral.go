package server

import (
	"context"

	"google.golang.org/grpc/peer"

	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/platform/reactor"
)

// readDeferral leaves a batch stream's messages unread until shortly before the next commit round,
// while they could not be served earlier. That saves a wake-up for each; see journal/wake-ups.md.
type readDeferral struct {
	config *Config
	// socket is nil for a stream over HTTP.
	socket *reactor.Socket
}

func newReadDeferral(ctx context.Context, config *Config) readDeferral {
	deferral := readDeferral{config: config}
	if client, exists := peer.FromContext(ctx); exists && config.Poller != nil {
		deferral.socket = reactor.FindSocket(client.LocalAddr)
	}
	return deferral
}

// observeMessage defers the next reads if most calls of a message need this node's next commit
// round. A search does not, and a call that was forwarded late would miss its leader's round.
func (d readDeferral) observeMessage(backendCalls []*rpc.Call, handlerCallCount int) {
	if d.socket == nil {
		return
	}
	const maxSampleCount = 16
	samples, localCount := backendCalls[:min(len(backendCalls), maxSampleCount)], 0
	for _, call := range samples {
		if d.config.Backend.GetLeader(call.Shard) == d.config.Node {
			localCount++
		}
	}
	if handlerCallCount < len(backendCalls) && 2*localCount > len(samples) {
		d.socket.SetPoller(d.config.Poller)
	} else {
		d.end()
	}
}

func (d readDeferral) end() {
	if d.socket != nil {
		d.socket.SetPoller(nil)
	}
}
