package server

import (
	"context"
	"strings"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/scheduler"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// A write that this binary finds invalid may be the retry of one that an earlier binary has
// executed. It goes to its shard only if its key has a record, and so cannot execute.

type envelopeKey struct{}

// envelope has the failure, if any, of the URL, the headers or the JSON of a write. The decoder of its body can still set it.
type envelope struct{ failure *protocol.Error }

// withEnvelopeFailure makes the write of ctx fail with message, unless it is such a retry.
func withEnvelopeFailure(ctx context.Context, message string) context.Context {
	return context.WithValue(ctx, envelopeKey{}, &envelope{&protocol.Error{Code: command.CodeInvalidArgument, Message: message, SparesRetry: true}})
}

func getEnvelopeFailure(ctx context.Context) *protocol.Error {
	if found, exists := ctx.Value(envelopeKey{}).(*envelope); exists {
		return found.failure
	}
	return nil
}

func newStatusQuery(principal *auth.Principal, player, key string) *sunreachv1.GetRequestStatusRequest {
	return &sunreachv1.GetRequestStatusRequest{Player: player, IdempotencyKey: key, IncludePlayerWrites: principal.Role == auth.RolePlayer}
}

func (b *callBuilder) addRetryCheck(call *rpc.Call, player topology.PlayerID, key string) {
	if b.retryChecks == nil {
		b.retryChecks = map[*rpc.Call]*sunreachv1.GetRequestStatusRequest{}
	}
	// key may alias a batch's frame.
	b.retryChecks[call] = newStatusQuery(b.principal, b.translator.Layout.FormatPlayer(player), strings.Clone(key))
}

// isKeyRecorded returns a refusal if the shard does not answer query.
func (s *Server) isKeyRecorded(ctx context.Context, owner topology.ShardID, query *sunreachv1.GetRequestStatusRequest) (bool, *protocol.Error) {
	call := &rpc.Call{Shard: owner, Query: &sunreachv1.ReadRequest{Query: &sunreachv1.ReadRequest_GetRequestStatus{GetRequestStatus: query}}}
	if s.executeCall(ctx, call) != nil || call.Response == nil || isUndecided(call.Response) {
		return false, protocol.NewErrorf(command.CodeUnavailable, "the shard of player=%q has not answered whether idempotency_key=%.128q has a result",
			query.GetPlayer(), query.GetIdempotencyKey())
	}
	return call.Response.GetRequestStatus() != nil, nil
}

// isUndecided reports whether the response to a status query leaves open whether the key has a record.
func isUndecided(response *sunreachv1.ReadResponse) bool {
	code := protocol.FindCode(response.GetError().GetCode())
	return code == command.CodeInternal || code == command.CodePlayerMoving
}

// checkRetry returns nil if query finds a record, and otherwise failure or a refusal.
func (s *Server) checkRetry(ctx context.Context, owner topology.ShardID, query *sunreachv1.GetRequestStatusRequest, failure *protocol.Error) *protocol.Error {
	ticket := s.openFixedCostTicket(ctx, scheduler.ClassRead, retryCheckCost)
	if ticket == nil {
		return errNodeOverloaded
	}
	defer ticket.close()
	isRecorded, refusal := s.isKeyRecorded(ctx, owner, query)
	if isRecorded || refusal != nil {
		return refusal
	}
	return failure
}

// runRetryCheck completes a write of the stream that has failed with SparesRetry.
func (s *batchStream) runRetryCheck(call *rpc.Call, query *sunreachv1.GetRequestStatusRequest) {
	failure := &protocol.Error{Code: call.Result.Code, Message: call.Response.GetError().GetMessage()}
	if failure = s.server.checkRetry(s.rpc.Context(), call.Shard, query, failure); failure != nil {
		failCall(call, failure)
		s.Complete([]*rpc.Call{call})
		return
	}
	call.Result, call.Response = command.Result{}, nil
	s.server.config.Backend.Submit([]*rpc.Call{call})
}
