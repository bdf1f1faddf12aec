package server

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	// maxReadOnlyRPCCount bounds the RPCs of one read-only subject that can hold
	// a whole message: its streams, and separately its unary RPCs whose request is arriving.
	maxReadOnlyRPCCount = 256
	// An RPC's weight is about the bytes that it can hold. Once a SendBatch has its
	// request, that is a response message and the request's decoded calls.
	fullRPCWeight     = grpccodec.MaxMessageSizeBytes
	singleBatchWeight = responseSizeBytes
	requestByteWeight = 128
	// maxReadOnlySizeBytes bounds the requests and responses in all batch streams of one read-only subject.
	maxReadOnlySizeBytes = 128 << 20

	// A decoded message can be fifty times as large as its encoding. These bound
	// the encoded size of the large requests that are being decoded.
	readOnlyDecodingSizeBytes = grpccodec.MaxMessageSizeBytes
	serviceDecodingSizeBytes  = 4 * grpccodec.MaxMessageSizeBytes
	maxSmallRequestSizeBytes  = 64 << 10
)

// rpcKind selects a limit of a callerBudget, so that open streams cannot lock unary RPCs out.
type rpcKind int

const (
	streamingRPC rpcKind = iota
	unaryRPC
	rpcKindCount
)

var rpcKindDescriptions = [rpcKindCount]string{"open streams", "incomplete requests"}

// callerBudget is what one read-only subject uses of a node.
type callerBudget struct {
	// rpcWeights is guarded by the mutex of callerBudgets.
	rpcWeights [rpcKindCount]int
	sizeBytes  atomic.Int64
}

// isExhausted is false for a nil budget, which is that of the other roles.
func (b *callerBudget) isExhausted() bool {
	return b != nil && b.sizeBytes.Load() >= maxReadOnlySizeBytes
}

// callerBudgets has the budget of each read-only subject that has an RPC.
type callerBudgets struct {
	mutex   sync.Mutex
	budgets map[string]*callerBudget
}

// rpcReservation is one RPC's part of a budget. The mutex of callerBudgets guards its weight, which is zero once the RPC has ended.
type rpcReservation struct {
	budget *callerBudget
	kind   rpcKind
	weight int
}

func (r *rpcReservation) limitWeight(maxWeight int) {
	releasedWeight := max(r.weight-maxWeight, 0)
	r.weight -= releasedWeight
	r.budget.rpcWeights[r.kind] -= releasedWeight
}

type reservationKey struct{}

// getBudget returns the budget that callerBudgets.run has added to ctx, or nil.
func getBudget(ctx context.Context) *callerBudget {
	if reservation, found := ctx.Value(reservationKey{}).(*rpcReservation); found {
		return reservation.budget
	}
	return nil
}

// run calls serve, and counts that as one RPC of kind if ctx has a read-only principal and no budget yet.
func (c *callerBudgets) run(ctx context.Context, kind rpcKind, serve func(context.Context) error) error {
	principal := auth.FromContext(ctx)
	if principal == nil || principal.Role != auth.RoleReadOnly || getBudget(ctx) != nil {
		return serve(ctx)
	}
	c.mutex.Lock()
	budget := c.budgets[principal.Subject]
	if budget == nil {
		budget = &callerBudget{}
		c.budgets[principal.Subject] = budget
	}
	if budget.rpcWeights[kind]+fullRPCWeight > maxReadOnlyRPCCount*fullRPCWeight {
		c.mutex.Unlock()
		return protocol.NewErrorf(command.CodeOverloaded, "subject=%q has reached the limit of %d %s for role=%s",
			principal.Subject, maxReadOnlyRPCCount, rpcKindDescriptions[kind], principal.Role)
	}
	budget.rpcWeights[kind] += fullRPCWeight
	c.mutex.Unlock()
	reservation := &rpcReservation{budget, kind, fullRPCWeight}
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if reservation.limitWeight(0); budget.rpcWeights == [rpcKindCount]int{} {
			delete(c.budgets, principal.Subject)
		}
	}()
	return serve(context.WithValue(ctx, reservationKey{}, reservation))
}

// reduceReservation lowers the weight of the RPC of ctx, a SendBatch whose only request has requestSizeBytes.
func (c *callerBudgets) reduceReservation(ctx context.Context, requestSizeBytes int) {
	if reservation, found := ctx.Value(reservationKey{}).(*rpcReservation); found {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		reservation.limitWeight(singleBatchWeight + requestSizeBytes*requestByteWeight)
	}
}

// runDecoder calls decode for a request of sizeBytes from the caller of ctx. A
// large one first waits until the node is decoding few enough others.
func (s *Server) runDecoder(ctx context.Context, sizeBytes int, decode func() error) error {
	if sizeBytes <= maxSmallRequestSizeBytes {
		return decode()
	}
	slots := s.getDecodingSlots(ctx)
	weight := int64(min(sizeBytes, grpccodec.MaxMessageSizeBytes))
	if err := slots.Acquire(ctx, weight); err != nil {
		return err
	}
	defer slots.Release(weight)
	return decode()
}

// getDecodingSlots keeps read-only callers from delaying game servers.
func (s *Server) getDecodingSlots(ctx context.Context) *semaphore.Weighted {
	if auth.FromContext(ctx).Role == auth.RoleReadOnly {
		return s.readOnlyDecodingSlots
	}
	return s.serviceDecodingSlots
}
