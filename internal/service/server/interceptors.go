package server

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const (
	authorizationHeader = "authorization"
	// Players and services have separate bounds on their open streams, so that
	// players cannot lock game servers out.
	maxServiceStreamCount = 8192
	maxPlayerStreamCount  = 8192
	// maxPlayerRequestSizeBytes is far above any request that a player may make.
	maxPlayerRequestSizeBytes = 64 << 10
)

var errNoToken = protocol.NewErrorf(command.CodeUnauthenticated, `the request has no "Authorization: Bearer TOKEN" header`)

func (s *Server) authenticate(authorization string) (*auth.Principal, error) {
	scheme, token, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, errNoToken
	}
	principal, err := s.config.Verifier.Verify(strings.TrimSpace(token))
	if err != nil {
		return nil, protocol.NewErrorf(command.CodeUnauthenticated, "%v", err)
	}
	return principal, nil
}

// AuthenticateHTTP returns the holder of the request's bearer token.
func (s *Server) AuthenticateHTTP(r *http.Request) (*auth.Principal, error) {
	return s.authenticate(r.Header.Get(authorizationHeader))
}

// admitCaller checks the token, the role and the rate of an RPC. Unless it
// fails, call releaseCaller when the RPC ends.
func (s *Server) admitCaller(ctx context.Context, fullMethod string) (*auth.Principal, error) {
	values := metadata.ValueFromIncomingContext(ctx, authorizationHeader)
	if len(values) == 0 {
		return nil, errNoToken
	}
	principal, err := s.authenticate(values[0])
	if err != nil {
		return nil, err
	}
	if !principal.Role.CanCall(fullMethod) {
		return nil, protocol.NewErrorf(command.CodePermissionDenied, "a token with role=%s cannot call %s", principal.Role, fullMethod)
	}
	if principal.Role == auth.RolePlayer {
		if err := s.playerLimiter.Acquire(principal.Subject); err != nil {
			return nil, protocol.NewErrorf(command.CodeRateLimited, "%v", err)
		}
	}
	return principal, nil
}

func (s *Server) releaseCaller(principal *auth.Principal) {
	if principal.Role == auth.RolePlayer {
		s.playerLimiter.Release(principal.Subject)
	}
}

// checkPlayerScope confines a player token to its own player. It applies to
// every request with a player or players field, so that no RPC can omit it.
func checkPlayerScope(principal *auth.Principal, request any) error {
	if principal.Role != auth.RolePlayer {
		return nil
	}
	if sizeBytes := proto.Size(request.(proto.Message)); sizeBytes > maxPlayerRequestSizeBytes {
		return protocol.NewErrorf(command.CodeInvalidArgument, "request size %d exceeds a player's limit of %d bytes", sizeBytes, maxPlayerRequestSizeBytes)
	}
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

func (s *Server) interceptUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if auth.IsPublicMethod(info.FullMethod) {
		return handler(ctx, request)
	}
	principal, err := s.admitCaller(ctx, info.FullMethod)
	if err != nil {
		return nil, convertError(err)
	}
	defer s.releaseCaller(principal)
	if err := checkPlayerScope(principal, request); err != nil {
		return nil, convertError(err)
	}
	response, err := handler(auth.NewContext(ctx, principal), request)
	return response, convertError(err)
}

func (s *Server) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	guarded := &guardedStream{ServerStream: stream, ctx: stream.Context()}
	if !auth.IsPublicMethod(info.FullMethod) {
		principal, err := s.admitCaller(guarded.ctx, info.FullMethod)
		if err != nil {
			return convertError(err)
		}
		defer s.releaseCaller(principal)
		slots := s.serviceStreamSlots
		if principal.Role == auth.RolePlayer {
			slots = s.playerStreamSlots
		}
		if !slots.TryAcquire(1) {
			return convertError(protocol.NewErrorf(command.CodeOverloaded, "the node has reached its limit of open streams for role=%s", principal.Role))
		}
		defer slots.Release(1)
		guarded.ctx = auth.NewContext(guarded.ctx, principal)
		// A batch answers its outstanding requests before it ends for a drain or an expiry.
		if info.FullMethod == sunreachv1.EconomyService_Batch_FullMethodName || info.FullMethod == sunreachv1.EconomyService_SendBatch_FullMethodName {
			return handler(service, guarded)
		}
		guarded.principal = principal
	}
	var cancel context.CancelFunc
	guarded.ctx, cancel = s.cancelOnDrain(guarded.ctx)
	defer cancel()
	err := handler(service, guarded)
	if guarded.ctx.Err() != nil && s.serving.Err() != nil {
		return errDraining
	}
	return convertError(err)
}

// guardedStream has a derived context. If it has a principal, it checks the
// scope of each request, and sends nothing once the token is no longer valid.
type guardedStream struct {
	grpc.ServerStream
	ctx       context.Context
	principal *auth.Principal
}

func (g *guardedStream) Context() context.Context { return g.ctx }

func (g *guardedStream) RecvMsg(message any) error {
	if err := g.ServerStream.RecvMsg(message); err != nil || g.principal == nil {
		return err
	}
	return convertError(checkPlayerScope(g.principal, message))
}

func (g *guardedStream) SendMsg(message any) error {
	if g.principal != nil {
		if failure := checkValidity(g.principal); failure != nil {
			return convertError(failure)
		}
	}
	return g.ServerStream.SendMsg(message)
}

func checkValidity(principal *auth.Principal) *protocol.Error {
	if principal == nil {
		return errNoToken
	}
	if err := principal.CheckValidity(); err != nil {
		return protocol.NewErrorf(command.CodeUnauthenticated, "%v", err)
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
