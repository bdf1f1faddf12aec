package server

import (
	"context"
	"runtime"
	"sync"

	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/platform/connlimit"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
)

// minTrackedSizeBytes is above the capacity up to which gRPC does not return a buffer to its pool.
const minTrackedSizeBytes = 2 << 10

// unsentResponses are the responses of one RPC that gRPC has queued. It keeps
// them after the handler has returned, for as long as the client does not read.
type unsentResponses struct {
	account *limits.Account
	// connectionLifetime ends when the RPC's connection is closed.
	connectionLifetime context.Context

	mutex     sync.Mutex
	sizeBytes int
	// reservation has sizeBytes once the handler has returned. Until then the limits on open RPCs apply.
	reservation *limits.Reservation
}

// newUnsentResponses returns nil unless ctx is that of a gRPC caller with a limit on limits.BufferedBytes.
func (s *Server) newUnsentResponses(ctx context.Context) *unsentResponses {
	if account := s.accounts.Find(ctx); account.HasLimit(limits.BufferedBytes) && findTransportStream(ctx) != nil {
		caller, _ := peer.FromContext(ctx) // Every transport stream has one.
		return &unsentResponses{account: account, connectionLifetime: connlimit.GetLifetime(caller.Addr)}
	}
	return nil
}

func (u *unsentResponses) addSize(deltaBytes int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.sizeBytes += deltaBytes; u.sizeBytes == 0 {
		u.reservation.Release()
	} else {
		u.reservation.Add(int64(deltaBytes))
	}
}

// chargeAccount moves the responses to the account, whatever that holds already.
func (u *unsentResponses) chargeAccount() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.sizeBytes > 0 {
		u.reservation = u.account.Charge(u.getCost())
	}
}

// reserveFromAccount is chargeAccount, but fails if the account has reached its limit.
func (u *unsentResponses) reserveFromAccount(ctx context.Context) (err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.sizeBytes > 0 {
		u.reservation, err = u.account.Reserve(ctx, u.getCost())
	}
	return err
}

func (u *unsentResponses) getCost() limits.Cost {
	return limits.Cost{Resource: limits.BufferedBytes, Amount: int64(u.sizeBytes)}
}

// encodeResponse returns the encoding of response, which is part of u until it is freed.
func (u *unsentResponses) encodeResponse(response any) (mem.BufferSlice, error) {
	encoded, err := grpccodec.Codec{}.Marshal(response)
	if err != nil {
		return nil, err
	}
	defer encoded.Free()
	sizeBytes := max(encoded.Len(), minTrackedSizeBytes)
	data := make([]byte, encoded.Len(), sizeBytes)
	encoded.CopyTo(data)
	u.addSize(sizeBytes)
	subtractSize := sync.OnceFunc(func() { u.addSize(-sizeBytes) })
	// gRPC does not free what it has queued on a connection that closes. The cleanup covers any other buffer that it drops.
	stop := context.AfterFunc(u.connectionLifetime, subtractSize)
	pool := &releasingPool{release: func() {
		stop()
		subtractSize()
	}}
	pool.cleanup = runtime.AddCleanup(pool, func(release func()) { release() }, pool.release)
	return mem.BufferSlice{mem.NewBuffer(&data, pool)}, nil
}

// releasingPool is the mem.BufferPool of one buffer, and calls release when that is freed.
type releasingPool struct {
	mem.NopBufferPool
	release func()
	cleanup runtime.Cleanup
}

func (p *releasingPool) Put(*[]byte) {
	p.cleanup.Stop()
	p.release()
}

// countUnaryResponse returns what to send for response. Concurrent RPCs have all passed the
// bound at their admission, so it is checked again, unless the response is a write's result.
func (s *Server) countUnaryResponse(ctx context.Context, response any) (any, error) {
	_, isWrite := response.(*sunreachv1.WriteResponse)
	unsent := s.newUnsentResponses(ctx)
	if unsent == nil {
		if isWrite {
			return response, nil
		}
		return response, s.accounts.Find(ctx).CheckLimit(limits.BufferedBytes)
	}
	encoded, err := unsent.encodeResponse(response)
	if err != nil {
		return nil, err
	}
	if isWrite {
		unsent.chargeAccount()
	} else if err := unsent.reserveFromAccount(ctx); err != nil {
		encoded.Free()
		return nil, err
	}
	return encoded, nil
}
