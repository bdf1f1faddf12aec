package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"google.golang.org/protobuf/proto"

	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/base/format"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/engine/rpc"
	"github.com/sulvane/sunreach/internal/service/auth"
	"github.com/sulvane/sunreach/internal/service/synchronous"
	"github.com/sulvane/sunreach/internal/translation/apiversion"
	"github.com/sulvane/sunreach/internal/translation/grpccodec"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

var errNoCatalog = protocol.NewErrorf(command.CodeUnavailable, "the node has not loaded the catalog yet")

var errUncertainTime = protocol.NewErrorf(command.CodeUnavailable, "the node cannot date buy_drop, because it does not know its cell's time within 100 ms; retry on another node")

var (
	playerField           = grpccodec.GetFieldNumber[*sunreachv1.ReadResponse]("player")
	consistencyTokenField = grpccodec.GetFieldNumber[*sunreachv1.ReadResponse]("consistency_token")
)

// callBuilder turns one caller's requests into calls. Every interface uses it.
type callBuilder struct {
	server     *Server
	principal  *auth.Principal
	translator protocol.Translator
	// isBulk is true for a request with bulkHeader.
	isBulk bool
	// logsEveryWrite caches whether the logger has the debug level.
	logsEveryWrite bool
	// failure, if set, is the answer to every request until the next beginRequests.
	failure *protocol.Error
	// envelopeFailure, if set, is what is wrong with the headers or the URL of a write. It has SparesRetry.
	envelopeFailure *protocol.Error
	// retryChecks has the writes that buildWrite has failed with SparesRetry or errUncertainTime.
	retryChecks map[*rpc.Call]*sunreachv1.GetRequestStatusRequest
}

func (s *Server) newCallBuilder(ctx context.Context) callBuilder {
	return callBuilder{server: s, principal: auth.FromContext(ctx), isBulk: hasBulkHeader(ctx)}
}

// loadConfiguration picks up the current layout, catalog and log level.
func (b *callBuilder) loadConfiguration() {
	backend := b.server.config.Backend
	world := backend.GetWorld()
	b.translator.Layout, b.translator.Version, b.translator.Catalog = world.Regions, world.GetClusterVersion(), backend.GetCatalog()
	b.logsEveryWrite = b.server.config.Logger.Enabled(context.Background(), slog.LevelDebug)
}

// beginRequests does the checks that the requests of one message share.
func (b *callBuilder) beginRequests() {
	b.loadConfiguration()
	// A slow clock would date a buy before earlier buys. Only format.Version5 takes a date as a lower bound.
	mayLag := b.server.config.MayCellTimeLag != nil && b.server.config.MayCellTimeLag()
	b.translator.GetCellTime, b.translator.MayCellTimeLag = nil, mayLag
	if b.principal != nil && b.principal.IsTimeConfirmed() && (!mayLag || acceptsLowerBoundDates(b.translator.Version)) {
		b.translator.GetCellTime = b.server.getCellTime
	}
	b.translator.HasOperatorToken = b.principal != nil && b.principal.Role == auth.RoleOperator
	if b.failure = checkValidity(b.principal); b.failure == nil && b.translator.Catalog == nil {
		b.failure = errNoCatalog
	}
}

var (
	knownWriteFields        = apiversion.NewKnownFields(new(sunreachv1.WriteRequest))
	knownTokenRequestFields = apiversion.NewKnownFields(new(sunreachv1.IssuePlayerTokenRequest))
)

// buildWrite fills in call, overwriting its Command, or returns why it cannot. encoded is the encoding of request.
func (b *callBuilder) buildWrite(call *rpc.Call, request *sunreachv1.WriteRequest, encoded []byte) *protocol.Error {
	if b.failure != nil {
		return b.failure
	}
	if failure := authorizeWrite(b.principal, request); failure != nil {
		return failure
	}
	if err := knownWriteFields.CheckMessage(encoded); err != nil {
		return protocol.NewErrorf(command.CodeInvalidArgument, "%v", err)
	}
	translated, failure := b.translator.TranslateWrite(request)
	if failure = cmp.Or(b.envelopeFailure, failure, b.server.checkAnnouncement(request.GetCreateDrop())); translated == nil {
		return failure
	}
	// An undated buy from before a scheduled opening would win, if its path is slow.
	if failure == nil && translated.Operation == command.OperationBuyDrop && b.translator.GetCellTime == nil {
		failure = errUncertainTime
	}
	// With an expired NotAfter the shard returns a recorded result or refuses. It also compares the parameters, which a status query cannot.
	isLookupOnly := failure == errUncertainTime
	if isLookupOnly {
		translated.NotAfter = 1
	}
	if translated.Caller = b.principal.GetCaller(); b.translator.HasOperatorToken && !b.isBulk && !request.GetBulk() {
		translated.AllowDiskReserve(b.translator.Version)
	}
	call.Shard, call.Wait = b.translator.Layout.GetShardMap().GetPlayerShard(translated.Player), protocol.GetWait(request)
	call.SetCommand(translated.Append(call.Command[:0]))
	call.MintsNoItem = b.translator.GetUniqueMintCount() == 0 && len(translated.Updates) == 0
	call.IdempotencyKey = append(call.IdempotencyKey[:0], request.GetIdempotencyKey()...)
	call.Charge = b.estimateWrite(translated, len(call.Command), request.GetBulk())
	if failure != nil {
		b.addRetryCheck(call, translated.Player, request.GetIdempotencyKey())
		if isLookupOnly {
			b.retryChecks[call].IncludePlayerWrites = true
		}
		return failure
	}
	if level, isLogged := b.getLogLevel(translated.Operation); isLogged {
		b.server.config.Logger.Log(context.Background(), level, "write received", "key_id", formatKeyID(translated.Key),
			"player", request.GetPlayer(), "idempotency_key", request.GetIdempotencyKey(),
			"operation", translated.Operation.String(), "caller", b.principal.Subject)
	}
	return nil
}

// getLogLevel returns the level of a write's two log records, which key_id joins.
func (b *callBuilder) getLogLevel(operation command.Operation) (level slog.Level, isLogged bool) {
	if b.translator.IsOperatorAction(operation) {
		return slog.LevelInfo, true
	}
	return slog.LevelDebug, b.logsEveryWrite
}

func formatKeyID(key command.KeyID) string { return fmt.Sprintf("%016x%016x", key.High, key.Low) }

// checkReadSize bounds a read, which may be sent to every shard of the world.
func checkReadSize(sizeBytes int) *protocol.Error {
	if sizeBytes > maxSmallRequestSizeBytes {
		return protocol.NewErrorf(command.CodeInvalidArgument, "the read has %d bytes; the limit is %d", sizeBytes, maxSmallRequestSizeBytes)
	}
	return nil
}

// buildRead fills in call from its Query. It returns the query's handler, or
// nil if the Backend answers it.
func (b *callBuilder) buildRead(call *rpc.Call) (*ReadHandler, *protocol.Error) {
	handler, failure := b.routeRead(call)
	if failure == nil {
		call.Charge = b.estimateRead(call.Query, handler)
	}
	return handler, failure
}

func (b *callBuilder) routeRead(call *rpc.Call) (*ReadHandler, *protocol.Error) {
	if b.failure != nil {
		return nil, b.failure
	}
	id, hasShard, failure := b.translator.ValidateRead(call.Query)
	if failure != nil {
		return nil, failure
	}
	// The shard's leader may still run a binary that lacks the query.
	if minVersion := apiversion.GetMinReadVersion(call.Query); hasShard && minVersion > max(b.translator.Version, format.OldestServing) {
		return nil, protocol.NewErrorf(command.CodeUpgradeNotFinalized, "%s", apiversion.BuildRefusal(minVersion).GetError().GetMessage())
	}
	if handler := b.server.findReadHandler(call.Query); handler != nil && (handler.Accepts == nil || handler.Accepts(call.Query)) {
		if handler.FullMethod != "" && !b.principal.CanCall(handler.FullMethod) {
			return nil, newCallDeniedError(b.principal, handler.FullMethod)
		}
		if handler.playerHandler != nil && b.principal.Role == auth.RolePlayer {
			return handler.playerHandler, nil
		}
		return handler, nil
	}
	if !hasShard {
		return nil, protocol.NewErrorf(command.CodeUnavailable, "this node has no handler for the query")
	}
	call.Shard = id
	return nil, nil
}

// failCall gives a call that never reaches the Backend its result.
func failCall(call *rpc.Call, failure *protocol.Error) {
	call.Result, call.Response = command.Result{Code: failure.Code}, &sunreachv1.ReadResponse{Error: failure.BuildDetail()}
}

// fillWriteResponse overwrites response with the result of a completed write.
func (b *callBuilder) fillWriteResponse(response *sunreachv1.WriteResponse, call *rpc.Call) {
	if result := &call.Result; result.Asset != 0 && result.GetOutcome() == command.OutcomeRejected && b.translator.Catalog.GetAsset(result.Asset) == nil {
		// It is no refusal, because this attempt may have recorded the rejection.
		failCall(call, protocol.NewErrorf(command.CodeUnknown, "the result names asset id=%d, which is not in this node's catalog yet", result.Asset))
	}
	protocol.FillWriteResponse(response, &call.Result, b.translator.Layout, b.translator.Catalog)
	if call.Response != nil {
		response.Error = call.Response.GetError()
		return
	}
	response.Error = b.translator.ExplainFailure(call.Command, call.Result.Code, response.GetError())
	if level, isLogged := b.getLogLevel(call.Result.Operation); isLogged {
		b.server.config.Logger.Log(context.Background(), level, "write answered",
			"key_id", formatKeyID(call.Header.Key), "code", call.Result.Code.String())
	}
}

// getReadResponse returns the result of a completed read.
func (b *callBuilder) getReadResponse(call *rpc.Call) *sunreachv1.ReadResponse {
	if call.Response != nil {
		return call.Response
	}
	if _, encoded, _ := grpccodec.CutField(call.EncodedResponse, playerField); encoded != nil {
		// The Player stays encoded, as its unknown fields.
		player := new(sunreachv1.Player)
		player.ProtoReflect().SetUnknown(encoded)
		_, consistencyToken, _ := grpccodec.CutField(call.EncodedResponse, consistencyTokenField)
		return &sunreachv1.ReadResponse{ConsistencyToken: string(consistencyToken), Result: &sunreachv1.ReadResponse_Player{Player: player}}
	}
	return &sunreachv1.ReadResponse{Error: protocol.BuildResultError(&call.Result, b.translator.Layout, b.translator.Catalog)}
}

// executeCall submits call and waits for it. After an error the Backend still owns call.
func (s *Server) executeCall(ctx context.Context, call *rpc.Call) error {
	return convertError(synchronous.ExecuteCall(ctx, unarySubmitter{s}, call))
}

// Write executes one write for the auth.Principal of ctx. Every outcome is a
// response; the error is for a context that ends first.
func (s *Server) Write(ctx context.Context, request *sunreachv1.WriteRequest) (*sunreachv1.WriteResponse, error) {
	ticket := s.openTicket(ctx, grpccodec.KindWrite, request)
	if ticket == nil {
		return newWriteRefusal(), nil
	}
	defer ticket.close()
	builder, call := s.newCallBuilder(ctx), &rpc.Call{ReceivedAt: s.config.Tracer.GetTime()}
	builder.envelopeFailure = getEnvelopeFailure(ctx)
	builder.beginRequests()
	failure := builder.buildWrite(call, request, grpccodec.AppendMessage(nil, request))
	if query := builder.retryChecks[call]; query != nil {
		failure = s.checkRetry(ctx, call.Shard, query, failure)
	}
	if failure != nil {
		failCall(call, cmp.Or(s.refuseIfOutdated(ctx, failure, builder.getValidationBasis()), failure))
	} else if ticket.waitForStart(ctx, call) {
		if err := s.executeCall(ctx, call); err != nil {
			s.traceAbandonedCall(ctx, call)
			return nil, err
		}
	}
	ticket.recordResult(ctx, call)
	response := &sunreachv1.WriteResponse{}
	builder.loadConfiguration()
	builder.fillWriteResponse(response, call)
	s.config.Tracer.ObserveRequests(getTraceSource(ctx), call)
	return response, nil
}

// Read executes one read for the auth.Principal of ctx. It returns a failure as
// a gRPC error with a sunreachv1.Error detail, which a unary RPC can return.
func (s *Server) Read(ctx context.Context, request *sunreachv1.ReadRequest) (*sunreachv1.ReadResponse, error) {
	if failure := checkReadSize(request.SizeVT()); failure != nil {
		return nil, convertError(failure)
	}
	ticket := s.openTicket(ctx, grpccodec.KindRead, request)
	if ticket == nil {
		return nil, newStatusError(errNodeOverloaded.BuildDetail())
	}
	defer ticket.close()
	builder, call := s.newCallBuilder(ctx), &rpc.Call{Query: request, ReceivedAt: s.config.Tracer.GetTime()}
	builder.beginRequests()
	if request.GetGetPlayer() != nil {
		call.EncodedResponse = []byte{} // A Player may be large, so only redactResponse decodes it.
	}
	switch handler, failure := builder.buildRead(call); {
	case failure != nil:
		failCall(call, cmp.Or(s.refuseIfOutdated(ctx, failure, builder.getValidationBasis()), failure))
	case !ticket.waitForStart(ctx, call):
	case handler != nil && handler.Start != nil:
		done := make(synchronous.Signal)
		call.Receiver = done // traceAbandonedCall waits for it.
		s.newReadStarter(ctx, false, func(*rpc.Call) { close(done) }).startRead(handler, call)
		select {
		case <-done:
			// The response is shared with callers that may have other rights, and an RPC may modify its own.
			call.Response = proto.CloneOf(call.Response)
		case <-ctx.Done():
			s.traceAbandonedCall(ctx, call)
			return nil, convertError(ctx.Err())
		}
	case handler != nil:
		s.runUnaryHandler(ctx, handler, call)
	default:
		if err := s.executeCall(ctx, call); err != nil {
			s.traceAbandonedCall(ctx, call)
			return nil, err
		}
	}
	ticket.recordResult(ctx, call)
	s.config.Tracer.ObserveRequests(getTraceSource(ctx), call)
	builder.loadConfiguration()
	response := builder.getReadResponse(call)
	if response.GetError() != nil {
		return nil, newStatusError(response.GetError())
	}
	copyConsistencyToken(response)
	return response, nil
}

// copyConsistencyToken sets the token of a result that has it only in its envelope, which a unary RPC does not return.
func copyConsistencyToken(response *sunreachv1.ReadResponse) {
	switch text := response.GetConsistencyToken(); result := response.GetResult().(type) {
	case *sunreachv1.ReadResponse_Player:
		result.Player.ConsistencyToken = text
	case *sunreachv1.ReadResponse_BidPage:
		result.BidPage.ConsistencyToken = text
	case *sunreachv1.ReadResponse_Drop:
		result.Drop.ConsistencyToken = text
	case *sunreachv1.ReadResponse_DropPage:
		result.DropPage.ConsistencyToken = text
	case *sunreachv1.ReadResponse_DropWinnerPage:
		result.DropWinnerPage.ConsistencyToken = text
	case *sunreachv1.ReadResponse_LedgerEntryPage:
		result.LedgerEntryPage.ConsistencyToken = text
	case *sunreachv1.ReadResponse_ItemHistory:
		result.ItemHistory.ConsistencyToken = text
	}
}
