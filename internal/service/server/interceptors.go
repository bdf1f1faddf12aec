package server

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/platform/connlimit"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/service/tracing"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

const authorizationHeader = "authorization"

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

// serveAdmitted calls serve with a context that has the caller's auth.Principal and account,
// if the token, the role and the rate allow the RPC. No request has been read by then.
func (s *Server) serveAdmitted(ctx context.Context, fullMethod string, serve func(context.Context) error) error {
	return serveIsolated(func() error { return s.admitAndServe(ctx, fullMethod, serve) })
}

func (s *Server) admitAndServe(ctx context.Context, fullMethod string, serve func(context.Context) error) error {
	// A context has a principal if the gateway has admitted the call.
	if auth.IsPublicMethod(fullMethod) || auth.FromContext(ctx) != nil {
		return s.serveConfirmingFailure(ctx, fullMethod, serve)
	}
	principal, err := s.authenticate(ctx, cmp.Or(metadata.ValueFromIncomingContext(ctx, authorizationHeader)...))
	if err != nil {
		return convertError(err)
	}
	ctx = tracing.WithParent(ctx, cmp.Or(metadata.ValueFromIncomingContext(ctx, tracing.ParentHeader)...))
	ctx, account := s.openAccount(ctx, principal)
	defer account.Close()
	reservation, err := s.admitCall(ctx, fullMethod)
	if err != nil {
		return convertError(err)
	}
	defer reservation.Release()
	return s.serveConfirmingFailure(ctx, fullMethod, serve)
}

// serveConfirmingFailure returns the gRPC error of an RPC that validates its own request.
func (s *Server) serveConfirmingFailure(ctx context.Context, fullMethod string, serve func(context.Context) error) error {
	used := s.getValidationBasis()
	err := s.openCalls.serveCall(ctx, fullMethod, serve)
	if refusal := s.refuseIfOutdated(ctx, err, used); refusal != nil {
		err = refusal
	}
	return convertError(err)
}

func newCallDeniedError(principal *auth.Principal, fullMethod string) *protocol.Error {
	return protocol.NewErrorf(command.CodePermissionDenied, "a token with %s cannot call %s", principal.DescribeLimits(), fullMethod)
}

// receiveRequest reads a request for the principal of ctx, which a public RPC lacks.
// It checks the size of an untrusted request first, because a decoded message
// can be fifty times as large.
func (s *Server) receiveRequest(ctx context.Context, receive func(any) error, request any) error {
	principal, account := auth.FromContext(ctx), s.accounts.Find(ctx)
	if account.HasLimit(limits.BufferedBytes) {
		if stream := findTransportStream(ctx); stream != nil {
			_, isClientStream := request.(*grpccodec.Frame)
			receive = boundedReceiver{s, ctx, stream, isClientStream}.receiveMessage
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
	err := s.runWithMessage(ctx, limits.ArrivingBytes, func(ctx context.Context) error {
		var frame grpccodec.Frame
		if err := receive(&frame); err != nil {
			return err
		}
		if err := account.CheckRequestSize(len(frame.Data)); err != nil {
			return err
		}
		return s.runWithRequest(ctx, limits.DecodingBytes, len(frame.Data), func() error {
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
	changesState := auth.ChangesState(fullMethod)
	return func(service any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (response any, err error) {
		err = s.serveAdmitted(ctx, fullMethod, func(ctx context.Context) (err error) {
			call := findOpenCall(ctx)
			response, err = handler(service, ctx, func(request any) error {
				if err := s.receiveRequest(ctx, receive, request); err != nil {
					return err
				}
				if changesState && call != nil {
					// The token's failure would say that a change has had no effect, so one that has begun returns its own result.
					call.isReleased.Store(true)
				}
				if failure := call.checkToken(); failure != nil {
					return failure
				}
				return nil
			}, nil)
			if err == nil {
				response, err = s.redactResponse(ctx, response)
			}
			if !changesState {
				if failure := call.checkToken(); failure != nil {
					return failure
				}
			}
			if err == nil {
				response, err = s.countUnaryResponse(ctx, response)
			}
			return err
		})
		return response, err
	}
}

func (s *Server) interceptStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return s.serveAdmitted(stream.Context(), info.FullMethod, func(ctx context.Context) error {
		return s.runWithMessage(ctx, limits.StreamBytes, func(ctx context.Context) error {
			guarded := &guardedStream{ServerStream: stream, server: s, ctx: ctx, fullMethod: info.FullMethod, principal: auth.FromContext(ctx), unsent: s.newUnsentResponses(ctx)}
			if guarded.unsent != nil {
				defer guarded.unsent.chargeAccount()
			}
			return s.serveStream(service, guarded, info, handler)
		})
	})
}

func (s *Server) serveStream(service any, guarded *guardedStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if guarded.principal != nil {
		reservation, err := s.accounts.Find(guarded.ctx).Reserve(guarded.ctx, limits.Cost{Resource: limits.Streams, Amount: 1})
		if err != nil {
			return err
		}
		defer reservation.Release()
		if info.FullMethod == sunreachv1.HistoryService_ExportLedger_FullMethodName {
			export, err := s.accounts.Find(guarded.ctx).Reserve(guarded.ctx, limits.Cost{Resource: limits.LedgerExports, Amount: 1})
			if err != nil {
				return err
			}
			defer export.Release()
		}
		// A batch answers its outstanding requests before it ends for a drain or an expiry.
		if isBatchMethod(info.FullMethod) {
			guarded.isBatch = true
			return handler(service, guarded)
		}
	}
	var cancel context.CancelFunc
	guarded.ctx, cancel = s.cancelOnDrain(scheduler.WithAdmitter(guarded.ctx, s.newAdmitter(guarded.ctx, false)))
	defer cancel()
	err := handler(service, guarded)
	if guarded.ctx.Err() != nil && s.serving.Err() != nil {
		return errDraining
	}
	return err
}

// guardedStream has a derived context, and checks each request. Unless it is a
// batch, it receives and sends nothing once the token is no longer valid.
type guardedStream struct {
	grpc.ServerStream
	server     *Server
	ctx        context.Context
	fullMethod string
	// principal is nil for a public RPC.
	principal *auth.Principal
	isBatch   bool
	// unsent is nil unless the caller has a limit on limits.BufferedBytes.
	unsent *unsentResponses
}

func (g *guardedStream) Context() context.Context { return g.ctx }

func (g *guardedStream) RecvMsg(message any) error {
	if err := g.server.receiveRequest(g.ctx, g.ServerStream.RecvMsg, message); err != nil || g.isBatch {
		return err
	}
	if failure := findOpenCall(g.ctx).checkToken(); failure != nil {
		return convertError(failure)
	}
	return nil
}

func (g *guardedStream) SendMsg(message any) error {
	if batch, isLedgerBatch := message.(*sunreachv1.LedgerBatch); isLedgerBatch && g.principal != nil && g.principal.Role == auth.RolePlayer {
		if err := protocol.DecodeRows(batch); err != nil { // redactResponse reads the entries.
			return err
		}
	}
	if g.principal != nil && !g.isBatch {
		g.server.paceExport(g.ctx, g.fullMethod, message)
		var err error
		if message, err = g.server.redactResponse(g.ctx, message); err != nil {
			return convertError(err)
		}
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
