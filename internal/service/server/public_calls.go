package server

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/tap"

	"github.com/sulvane/sunreach/internal/service/auth"
)

const (
	// maxPublicCallCount bounds the open RPCs that need no token. gRPC buffers a
	// whole message for each before its size can be checked.
	maxPublicCallCount        = 32
	maxPublicRequestSizeBytes = 4 << 10
)

// publicCalls are the open health checks and reflection streams. A new one
// cancels the oldest, so that stalled ones cannot block a health check.
type publicCalls struct {
	mutex sync.Mutex
	calls []publicCall
}

type publicCall struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// admitCall is a tap.ServerInHandle, whose context, unlike an interceptor's, also ends a blocked receive.
func (p *publicCalls) admitCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	if !auth.IsPublicMethod(info.FullMethodName) {
		return ctx, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.calls = slices.DeleteFunc(p.calls, func(call publicCall) bool { return call.ctx.Err() != nil })
	if len(p.calls) == maxPublicCallCount {
		p.calls[0].cancel()
	}
	p.calls = append(p.calls, publicCall{ctx, cancel})
	return ctx, nil
}
