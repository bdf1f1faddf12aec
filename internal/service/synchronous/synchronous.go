// Package synchronous lets a goroutine wait for a call to a node's event loop.
package synchronous

import (
	"context"

	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// Signal is the rpc.Receiver of a single call.
type Signal chan struct{}

// Complete closes the Signal.
func (s Signal) Complete([]*rpc.Call) { close(s) }

// ExecuteCall submits call to node and waits for it. After an error the node still owns call.
func ExecuteCall(ctx context.Context, node interface{ Submit([]*rpc.Call) }, call *rpc.Call) error {
	done := make(Signal)
	call.Receiver = done
	node.Submit([]*rpc.Call{call})
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
