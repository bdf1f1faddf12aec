package server

import (
	"context"

	"google.golang.org/grpc/tap"

	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/limits"
)

const (
	// A request up to maxSmallRequestSizeBytes is received and decoded without a reservation of its size.
	maxSmallRequestSizeBytes = 64 << 10
	// Once a SendBatch has its request, it holds one response message, and about decodedBytesPerByte for each byte of the request.
	decodedBytesPerByte = 128
)

// openAccount returns a context with principal and its account, which the caller closes.
func (s *Server) openAccount(ctx context.Context, principal *auth.Principal) (context.Context, *limits.Account) {
	account := s.accounts.Open(principal.Role, principal.Subject)
	return limits.NewContext(auth.NewContext(ctx, principal), account), account
}

// admitCall checks the role, the expiry, the buffered bytes and the rate of an RPC. The caller releases the reservation when the RPC ends.
func (s *Server) admitCall(ctx context.Context, fullMethod string) (*limits.Reservation, error) {
	principal := auth.FromContext(ctx)
	if !principal.CanCall(fullMethod) {
		return nil, newCallDeniedError(principal, fullMethod)
	}
	if err := principal.CheckValidityFor(fullMethod); err != nil {
		return nil, convertTokenError(err)
	}
	account := s.accounts.Find(ctx)
	if err := account.CheckLimit(limits.BufferedBytes); err != nil {
		return nil, err
	}
	return account.Reserve(ctx, limits.Cost{Resource: limits.Calls, Amount: 1})
}

// admitPublicCall is a tap.ServerInHandle, whose context, unlike an interceptor's, also ends a blocked receive.
func (s *Server) admitPublicCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	if !auth.IsPublicMethod(info.FullMethodName) {
		return ctx, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	reservation, err := s.accounts.Find(ctx).Reserve(ctx, limits.Cost{Resource: limits.Calls, Amount: 1, Cancel: cancel})
	context.AfterFunc(ctx, reservation.Release)
	return ctx, err
}

type messageReservationKey struct{}

// runWithMessage calls serve with room for a whole message reserved from resource, unless the RPC of ctx has that already.
func (s *Server) runWithMessage(ctx context.Context, resource limits.Resource, serve func(context.Context) error) error {
	account := s.accounts.Find(ctx)
	if !account.HasLimit(resource) || ctx.Value(messageReservationKey{}) != nil {
		return serve(ctx)
	}
	reservation, err := account.Reserve(ctx, limits.Cost{Resource: resource, Amount: limits.FullMessageBytes})
	if err != nil {
		return err
	}
	defer reservation.Release()
	return serve(context.WithValue(ctx, messageReservationKey{}, reservation))
}

// reduceMessageReservation corrects the reservation of the RPC of ctx, a SendBatch whose only request has requestSizeBytes.
func reduceMessageReservation(ctx context.Context, requestSizeBytes int) {
	reservation, _ := ctx.Value(messageReservationKey{}).(*limits.Reservation)
	reservation.Add(int64(min(0, responseSizeBytes+requestSizeBytes*decodedBytesPerByte-limits.FullMessageBytes)))
}

// runWithRequest calls run with the size of a large request reserved from resource.
func (s *Server) runWithRequest(ctx context.Context, resource limits.Resource, sizeBytes int, run func() error) error {
	if sizeBytes <= maxSmallRequestSizeBytes {
		return run()
	}
	reservation, err := s.accounts.Find(ctx).Reserve(ctx, limits.Cost{Resource: resource, Amount: int64(min(sizeBytes, limits.FullMessageBytes))})
	if err != nil {
		return err
	}
	defer reservation.Release()
	return run()
}
