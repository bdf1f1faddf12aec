package synchronous

import (
	"context"
	"time"

	"github.com/sulvane/sunreach/internal/engine/rpc"
)

// BatchReceiver takes each call that a service has got in a batch, through one of its methods. Neither keeps the slice.
type BatchReceiver interface {
	// CompleteBatch takes calls that have their successful responses, and have computed for elapsed together.
	CompleteBatch(calls []*rpc.Call, elapsed time.Duration)
	// FallBack takes a call that must be executed alone, with ctx, because it fails or may wait long.
	FallBack(ctx context.Context, call *rpc.Call)
}
