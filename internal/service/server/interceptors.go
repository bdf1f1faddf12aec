package server

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/platform/connlimit"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	authorizationHeader = "authorization"
	maxStreamCount      = 8192
	// maxPlayerRequestSizeBytes is far above any request that a player may make.
	maxPlayerRequestSizeBytes = 64 << 10
)

// newStreamSlots gives players and read-only callers their own bounds on open
// streams, so that they cannot lock game servers out.
func newStreamSlots() map[auth.Role]*semaphore.Weighted {
	writers := semaphore.NewWeighted(maxStreamCount)
	return map[auth.Role]*semaphore.Weighted{
		auth.RoleOperator: writers, auth.RoleGameServer: writers,
		auth.RoleReadOnly: semaphore.NewWeighted(maxStreamCount), auth.RolePlayer: semaphore.NewWeighted(maxStreamCount),
	}
}

var errNoToken = protocol.NewErrorf(command.CodeUnauthenticated, `the request has no "Authorization: Bearer TOKEN" header`)

// authenticate verifies an Authorization header that arrived on the connection of ctx.
func (s *Server) authenticate(ctx context.Context, authorization string) (*auth.Principal, error) {
	principal, err := s.verifyAuthorization(authorization)
	switch caller, found := peer.FromContext(ctx); {
	case !found:
	case err != nil:
		connlimit.RecordFailure(caller.Addr)
	case principal.Role == auth.RolePlayer || principal.Role == auth.RoleReadOnly:
		// Only a player's subject has a colon, so the two roles share no owner.
		connlimit.MarkUntrusted(caller.Addr, principal.Subject)
	default:
		connlimit.MarkAuthenticated(caller.Addr)
	}
	return principal, err
}

func (s *Server) verifyAuthorization(authorization string) (*auth.Principal, error) {
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, errNoToken
	}
	principal, err := s.config.Verifier.Verify(strings.TrimSpace(token))
	if err != nil {
		return nil, convertTokenError(err)
	}
	return principal, nil
}

// convertTokenError is final unless the node's own time may be the cause of err.
func convertTokenError(err error) *protocol.Error {
	if errors.Is(err, auth.ErrTimeUnconfirmed) {
		return protocol.NewErrorf(command.CodeUnavailable, "%v", err)
	}
	return protocol.NewErrorf(command.CodeUnauthenticated, "%v", err)
}

// AuthenticateHTTP returns the holder of the request's bearer token.
func (s *Server) AuthenticateHTTP(r *http.Request) (*auth.Principal, error) {
	return s.authenticate(r.Context(), r.Header.Get(authorizationHeader))
}

// serveAdmitted calls serve with a context that has the caller's auth.Principal,
// if the token, the role and the rate allow the RPC. No request has been read by then.
func (s *Server) serveAdmitted(ctx context.Context, fullMethod string, serve func(context.Context) error) error {
	// A context has a principal if the gateway has admitted the call.
	if auth.IsPublicMethod(fullMethod) || auth.FromContext(ctx) != nil {
		return convertError(serve(ctx))
	}
	principal, err := s.authenticate(ctx, cmp.Or(metadata.ValueFromIncomingContext(ctx, authorizationHeader)...))
	if err == nil {
		err = s.admitCaller(principal, fullMethod)
	}
	if err != nil {
		return convertError(err)
	}
	defer s.releaseCaller(principal)
	return convertError(serve(auth.NewContext(ctx, principal)))
}

// admitCaller checks the role, the buffered bytes and the rate of an RPC. Unless it fails, call
// releaseCaller when the RPC ends.
func (s *Server) admitCaller(principal *auth.Principal, fullMethod string) error {
	if !principal.Role.CanCall(fullMethod) {
		return newCallDeniedError(principal.Role, fullMethod)
	}
	if err := principal.CheckValidityFor(fullMethod); err != nil {
		return convertTokenError(err)
	}
	if err := s.bufferAccounts.findAccount(principal).checkBound(); err != nil {
		return err
	}
	if principal.Role == auth.RolePlayer {
		if err := s.playerLimiter.Acquire(principal.Subject); err != nil {
			return protocol.NewErrorf(command.CodeRateLimited, "%v", err)
		}
	}
	return nil
}

func newCallDeniedError(role auth.Role, fullMethod string) *protocol.Error {
	return protocol.NewErrorf(command.CodePermissionDenied, "a token with role=%s cannot call %s", role, fullMethod)
}

func (s *Server) releaseCaller(principal *auth.Principal) {
	if principal.Role == auth.RolePlayer {
		s.playerLimiter.Release(principal.Subject)
	}
}

// receiveRequest reads a request for the principal of ctx, which a public RPC lacks.
// It checks the size of an untrusted request first, because a decoded message
// can be fifty times as large.
func (s *Server) receiveRequest(ctx context.Context, receive func(any) error, request any) error {
	principal := auth.FromContext(ctx)
	if account := s.findBufferAccount(ctx); account != nil {
		if stream := findTransportStream(ctx); stream != nil {
			_, isClientStream := request.(*grpccodec.Frame)
			receive = boundedReceiver{stream, account, isClientStream}.receiveMessage
		}
	}
	switch request := request.(type) {
	case *grpccodec.Frame: // A batch stream decodes its own messages.
		return receive(request)
	case *sunreachv1.BatchRequest:
		return receiveEncodedBatch(receive, request)
	}
	if principal != nil && principal.Role != auth.RolePlayer && principal.Role != auth.RoleReadOnly {
		return receive(request)
	}
	err := s.budgets.run(ctx, unaryRPC, func(ctx context.Context) error {
		var frame grpccodec.Frame
		if err := receive(&frame); err != nil {
			return err
		}
		if err := checkRequestSize(principal, len(frame.Data)); err != nil {
			return err
		}
		return s.runDecoder(ctx, len(frame.Data), func() error {
			if err := proto.Unmarshal(frame.Data, request.(proto.Message)); err != nil {
				return protocol.NewErrorf(command.CodeInvalidArgument, "the request is not a valid protobuf message: %v", err)
			}
			return nil
		})
	})
	if err != nil || principal == nil || principal.Role != auth.RolePlayer {
		return err
	}
	return checkPlayerScope(principal, request)
}

// checkPlayerScope confines a player token to its own player. It applies to
// every request with a player or players field, so that no RPC can omit it.
func checkPlayerScope(principal *auth.Principal, request any) error {
	var players []string
	switch named := request.(type) {
	case interface{ GetPlayer() string }:
		players = []string{named.GetPlayer()}
	case interface{ GetPlayers() []string }:
		players = named.GetPlayers()
	default:
		return nil
	}
	if !slices.Equal(players, []string{principal.Subject}) {
		return protocol.NewErrorf(command.CodePermissionDenied, "the token is for player=%q, and the request must name exactly that player", principal.Subject)
	}
	return nil
}

// guardUnary admits a unary RPC. A grpc.UnaryServerInterceptor would run only
// after the request has been read and decoded.
func (s *Server) guardUnary(fullMethod string, handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (response any, err error) {
		err = s.serveAdmitted(ctx, fullMethod, func(ctx context.Context) (err error) {
			response, err = handler(service, ctx, func(request any) error { return s.receiveRequest(ctx, receive, request) }, nil)
			if err == nil {
				response, err = s.countUnaryResponse(ctx, hideReserves(ctx, response))
			}
			return err
		})
		return response, err
	}
}

func (s *Server) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return s.serveAdmitted(stream.Context(), info.FullMethod, func(ctx context.Context) error {
		return s.budgets.run(ctx, streamingRPC, func(ctx context.Context) error {
			guarded := &guardedStream{ServerStream: stream, server: s, ctx: ctx, principal: auth.FromContext(ctx), unsent: s.newUnsentResponses(ctx)}
			if guarded.unsent != nil {
				defer guarded.unsent.startCounting()
			}
			return s.serveStream(service, guarded, info, handler)
		})
	})
}

func (s *Server) serveStream(service any, guarded *guardedStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if principal := guarded.principal; principal != nil {
		slots := s.streamSlots[principal.Role]
		if !slots.TryAcquire(1) {
			return protocol.NewErrorf(command.CodeOverloaded, "the node has reached its limit of open streams for role=%s", principal.Role)
		}
		defer slots.Release(1)
		// A batch answers its outstanding requests before it ends for a drain or an expiry.
		if info.FullMethod == sunreachv1.EconomyService_Batch_FullMethodName || info.FullMethod == sunreachv1.EconomyService_SendBatch_FullMethodName {
			guarded.isBatch = true
			return handler(service, guarded)
		}
	}
	var cancel context.CancelFunc
	guarded.ctx, cancel = s.cancelOnDrain(guarded.ctx)
	defer cancel()
	err := handler(service, guarded)
	if guarded.ctx.Err() != nil && s.serving.Err() != nil {
		return errDraining
	}
	return err
}

// guardedStream has a derived context, and checks each request. Unless it is a
// batch, it sends nothing once the token is no longer valid.
type guardedStream struct {
	grpc.ServerStream
	server *Server
	ctx    context.Context
	// principal is nil for a public RPC.
	principal *auth.Principal
	isBatch   bool
	// unsent is nil unless the caller has a bufferAccount.
	unsent *unsentResponses
}

func (g *guardedStream) Context() context.Context { return g.ctx }

func (g *guardedStream) RecvMsg(message any) error {
	return g.server.receiveRequest(g.ctx, g.ServerStream.RecvMsg, message)
}

func (g *guardedStream) SendMsg(message any) error {
	if g.principal != nil && !g.isBatch {
		if failure := checkValidity(g.principal); failure != nil {
			return convertError(failure)
		}
	}
	if g.unsent == nil {
		return g.ServerStream.SendMsg(message)
	}
	encoded, err := g.unsent.encodeResponse(message)
	if err != nil {
		return err
	}
	return g.ServerStream.SendMsg(encoded)
}

func checkValidity(principal *auth.Principal) *protocol.Error {
	if principal == nil {
		return errNoToken
	}
	if err := principal.CheckValidity(); err != nil {
		return convertTokenError(err)
	}
	return nil
}

// cancelOnDrain derives a context that also ends when Shutdown begins.
func (s *Server) cancelOnDrain(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	stop := context.AfterFunc(s.serving, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}
