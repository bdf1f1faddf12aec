package server

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// A token can become invalid while its RPC is open. On every interface it is therefore checked when a request
// has arrived, when that leaves the scheduler's queue, and before a read is answered. Those checks
// prevent any effect. The periodic one in this file only frees what the RPC holds.
const (
	tokenCheckInterval = time.Second
	// batchDrainTimeout is how long a batch stream answers requests with the token's failure, so that its client can reconnect first.
	batchDrainTimeout = time.Second
	// abortTimeout is how long a cancelled RPC may take to end before the server resets its stream or closes its connection.
	abortTimeout = 3 * time.Second
)

// openCall is an admitted RPC that has a token.
type openCall struct {
	principal  *auth.Principal
	fullMethod string
	// ctx ends with the RPC, or once the token is invalid. Its cause is then a *protocol.Error.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// isReleased is set once the token's end must no longer affect the RPC.
	isReleased atomic.Bool
}

type openCallKey struct{}

// newOpenCall takes a context with a principal, and adds the call to it.
func newOpenCall(parent context.Context, fullMethod string) (context.Context, *openCall) {
	call := &openCall{principal: auth.FromContext(parent), fullMethod: fullMethod}
	ctx := context.WithValue(parent, openCallKey{}, call)
	call.ctx, call.cancel = context.WithCancelCause(ctx)
	return ctx, call
}

// findOpenCall returns nil for a public RPC.
func findOpenCall(ctx context.Context) *openCall {
	call, _ := ctx.Value(openCallKey{}).(*openCall)
	return call
}

// checkToken returns nil if the RPC may have an effect or an answer now, as a nil call always may.
func (c *openCall) checkToken() *protocol.Error {
	if c == nil {
		return nil
	}
	if err := c.principal.CheckValidityFor(c.fullMethod); err != nil {
		return convertTokenError(err)
	}
	return nil
}

// getCancellation returns the token's failure, if that has cancelled the call.
func (c *openCall) getCancellation() *protocol.Error {
	failure, _ := errors.AsType[*protocol.Error](context.Cause(c.ctx))
	return failure
}

func isBatchMethod(fullMethod string) bool {
	return fullMethod == sunreachv1.EconomyService_Batch_FullMethodName || fullMethod == sunreachv1.EconomyService_SendBatch_FullMethodName
}

// connectionKey has the net.Conn of an HTTP request or a framed stream, which carries no other RPC at the same time.
type connectionKey struct{}

// abort interrupts a receive or a send that waits for the client.
func (c *openCall) abort(failure *protocol.Error) {
	if c.isReleased.Load() {
		return
	}
	if connection, found := c.ctx.Value(connectionKey{}).(net.Conn); found {
		_ = connection.Close()
		return
	}
	if isBatchMethod(c.fullMethod) {
		failure = protocol.NewErrorf(command.CodeUnknown, "%s, and the stream has unanswered requests", failure.Message)
	}
	_ = findTransportStream(c.ctx).WriteStatus(status.Convert(convertError(failure))) // It fails only for a closed connection.
}

// openCalls cancels the RPCs whose token has been revoked, has expired or has lost its key.
type openCalls struct {
	mutex sync.Mutex
	calls map[*openCall]struct{}
}

// serveCall calls serve with a context for which findOpenCall returns the RPC. That context ends
// with the token, except for a batch, which first answers its outstanding writes.
func (o *openCalls) serveCall(ctx context.Context, fullMethod string, serve func(context.Context) error) error {
	if auth.FromContext(ctx) == nil {
		return serve(ctx)
	}
	ctx, call := newOpenCall(ctx, fullMethod)
	o.mutex.Lock()
	o.calls[call] = struct{}{}
	o.mutex.Unlock()
	defer func() {
		call.isReleased.Store(true)
		call.cancel(nil)
		o.mutex.Lock()
		delete(o.calls, call)
		o.mutex.Unlock()
	}()
	if isBatchMethod(fullMethod) {
		return serve(ctx)
	}
	err := serve(call.ctx)
	if failure := call.getCancellation(); failure != nil && !call.isReleased.Load() {
		return failure
	}
	return err
}

// watchTokens runs until ctx ends.
func (o *openCalls) watchTokens(ctx context.Context) {
	ticker := time.NewTicker(tokenCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			o.cancelInvalidCalls()
		}
	}
}

func (o *openCalls) cancelInvalidCalls() {
	o.mutex.Lock()
	calls := slices.AppendSeq(make([]*openCall, 0, len(o.calls)), maps.Keys(o.calls))
	o.mutex.Unlock()
	for _, call := range calls {
		// A node that is only unsure of the time keeps its streams.
		if failure := call.checkToken(); failure != nil && failure.Code == command.CodeUnauthenticated && !call.isReleased.Load() && call.ctx.Err() == nil {
			call.cancel(failure)
			time.AfterFunc(abortTimeout, func() { call.abort(failure) })
		}
	}
}
