package server

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/rs/cors"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/sulvane/sunreach/api"
	sunreachv1 "github.com/sulvane/sunreach/api/sunreach/v1"
	"github.com/sulvane/sunreach/internal/economy/command"
	"github.com/sulvane/sunreach/internal/service/limits"
	"github.com/sulvane/sunreach/internal/service/tracing"
	"github.com/sulvane/sunreach/internal/translation/protocol"
)

// httpWriteTimeout is how long a client may take to accept one write of a response.
const httpWriteTimeout = 30 * time.Second

// impairedHeader is BatchResponse.impaired for every HTTP route.
const impairedHeader = "Sunreach-Impaired"

// jsonMarshaler uses the schema's field names.
var jsonMarshaler = &runtime.JSONPb{MarshalOptions: protojson.MarshalOptions{UseProtoNames: true}}

// RegisterHTTPRoutes serves a registered gRPC service over HTTP/JSON, given its
// generated RegisterXHandlerClient and NewXClient functions.
func RegisterHTTPRoutes[Client any](s *Server, register func(context.Context, *runtime.ServeMux, Client) error,
	newClient func(grpc.ClientConnInterface) Client) {
	if err := register(context.Background(), s.gateway, newClient(s.localConnection)); err != nil {
		panic(fmt.Sprintf("register generated HTTP routes: %v", err))
	}
}

func (s *Server) newGateway() *runtime.ServeMux {
	return runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, bodyMarshaler{jsonMarshaler}),
		runtime.WithMiddlewares(s.guardRoute),
		// An idempotency key in a path may contain an escaped slash or percent sign.
		runtime.WithUnescapingMode(runtime.UnescapingModeAllExceptReserved),
		runtime.WithDisablePathLengthFallback(),
		// The last chunk of a response above 2 KiB would be a system call of its own.
		runtime.WithWriteContentLength(),
		runtime.WithIncomingHeaderMatcher(func(header string) (string, bool) {
			return idempotencyKeyHeader, strings.EqualFold(header, idempotencyKeyHeader)
		}),
		runtime.WithForwardResponseOption(setWriteStatus),
		runtime.WithForwardResponseOption(disableProxyBuffering),
		runtime.WithErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, _ *http.Request, err error) {
			detail := describeError(err)
			writeHTTPError(w, getHTTPStatus(detail), detail)
		}),
		runtime.WithRoutingErrorHandler(func(_ context.Context, _ *runtime.ServeMux, _ runtime.Marshaler, w http.ResponseWriter, r *http.Request, httpStatus int) {
			message := fmt.Sprintf("%s %.200q is not a route; see /openapi.json", r.Method, r.URL.Path)
			writeHTTPError(w, httpStatus, protocol.BuildError(command.CodeInvalidArgument, message))
		}),
	)
}

func (s *Server) registerHTTPRoutes() {
	s.httpRoutes.HandleFunc("GET /openapi.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(w, api.OpenAPIDocument)
	})
	// Any origin may call, because browsers never attach a bearer token by themselves.
	s.httpRoutes.Handle("/v1/", cors.New(cors.Options{
		ExposedHeaders: []string{"Date", "Retry-After", impairedHeader, nodeHeader}, MaxAge: int(time.Hour.Seconds()),
		AllowedHeaders: []string{authorizationHeader, "content-type", idempotencyKeyHeader, bulkHeader, tracing.ParentHeader, "tracestate"},
	}).Handler(http.HandlerFunc(s.serveGateway)))
}

func (s *Server) serveHTTP(w http.ResponseWriter, r *http.Request) {
	s.httpRoutes.ServeHTTP(deadlineWriter{w, http.NewResponseController(w)}, r)
}

// maxKeyDateError is the width of the node's interval up to which clients may date their keys by getCellTime, its lower bound.
const maxKeyDateError = time.Minute

// canDateKeys is false while getCellTime may return the time of one wrong clock.
func (s *Server) canDateKeys() bool {
	verifier := s.config.Verifier
	return verifier == nil || verifier.IsTimeConfirmed() && verifier.GetLatestTime().Sub(verifier.GetTime()) <= maxKeyDateError
}

func (s *Server) serveGateway(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	// Clients date their keys by this header, which would otherwise have the machine's clock.
	if w.Header()["Date"] = nil; s.canDateKeys() {
		w.Header().Set("Date", s.getCellTime().UTC().Format(http.TimeFormat))
	}
	if s.isImpaired() {
		w.Header().Set(impairedHeader, "true")
	}
	principal, err := s.AuthenticateHTTP(r)
	if err != nil {
		rejectRequest(w, r, err)
		return
	}
	if principal.Role.CanCall(sunreachv1.EconomyService_WatchNode_FullMethodName) {
		w.Header().Set(nodeHeader, strconv.Itoa(int(s.config.Node)))
	}
	ctx := tracing.WithParent(r.Context(), r.Header.Get(tracing.ParentHeader))
	if r.Header.Get(bulkHeader) == "true" {
		ctx = context.WithValue(ctx, bulkKey{}, true)
	}
	ctx, account := s.openAccount(context.WithValue(ctx, envelopeKey{}, &envelope{}), principal)
	defer account.Close()
	r = r.WithContext(ctx)
	// Without a RawPath, the gateway would unescape the path a second time.
	r.URL.RawPath = r.URL.EscapedPath()
	r.Body = requestBody{http.MaxBytesReader(w, r.Body, int64(account.GetMaxRequestBytes())), s, ctx}
	if account.HasLimit(limits.BufferedBytes) {
		w = countingWriter{w, account}
	}
	s.gateway.ServeHTTP(w, r)
}

// rejectRequest answers a request whose body has not been read.
func rejectRequest(w http.ResponseWriter, r *http.Request, err error) {
	detail := describeError(err)
	if r.ContentLength != 0 && detail.GetCode() == command.CodeUnauthenticated.String() {
		// To reuse the connection, the HTTP server would wait for the body before it answers.
		w.Header().Set("Connection", "close")
	}
	writeHTTPError(w, getHTTPStatus(detail), detail)
}

// deadlineWriter bounds each write, where http.Server.WriteTimeout would bound
// a whole event stream.
type deadlineWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
}

func (d deadlineWriter) Write(data []byte) (int, error) {
	if err := d.controller.SetWriteDeadline(time.Now().Add(httpWriteTimeout)); err != nil {
		return 0, err
	}
	return d.ResponseWriter.Write(data)
}

// Unwrap lets an http.ResponseController flush the response.
func (d deadlineWriter) Unwrap() http.ResponseWriter { return d.ResponseWriter }

// countingWriter charges each write of an HTTP response until the connection has accepted it.
type countingWriter struct {
	http.ResponseWriter
	account *limits.Account
}

func (c countingWriter) Write(data []byte) (int, error) {
	defer c.account.Charge(limits.Cost{Resource: limits.BufferedBytes, Amount: int64(len(data))}).Release()
	return c.ResponseWriter.Write(data)
}

// Unwrap lets an http.ResponseController flush the response.
func (c countingWriter) Unwrap() http.ResponseWriter { return c.ResponseWriter }

func getHTTPStatus(detail *sunreachv1.Error) int {
	_, httpStatus := getTransportStatus(protocol.FindCode(detail.GetCode()))
	return httpStatus
}

// disableProxyBuffering makes nginx and compatible proxies pass on each message of
// a stream at once. The gateway calls it without a message when a stream starts.
func disableProxyBuffering(_ context.Context, w http.ResponseWriter, message proto.Message) error {
	if message == nil {
		w.Header().Set("X-Accel-Buffering", "no")
	}
	return nil
}

// setWriteStatus makes the HTTP status of a write reflect its outcome.
func setWriteStatus(ctx context.Context, w http.ResponseWriter, message proto.Message) error {
	response, _ := message.(*sunreachv1.WriteResponse)
	switch method, _ := runtime.RPCMethod(ctx); {
	case method != sunreachv1.EconomyService_Write_FullMethodName:
	case response.GetOutcome() == sunreachv1.Outcome_OUTCOME_PENDING:
		w.WriteHeader(http.StatusAccepted)
	case response.GetError() != nil:
		writeErrorHeader(w, getHTTPStatus(response.GetError()), response.GetError())
	}
	return nil
}

func writeErrorHeader(w http.ResponseWriter, httpStatus int, detail *sunreachv1.Error) {
	if milliseconds := detail.GetRetryAfterMs(); milliseconds > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(int(milliseconds+999)/1000))
	}
	if httpStatus == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	w.WriteHeader(httpStatus)
}

// writeHTTPError answers with the outcome and error fields of a WriteResponse,
// so that every failure has one shape.
func writeHTTPError(w http.ResponseWriter, httpStatus int, detail *sunreachv1.Error) {
	outcome := protocol.FindCode(detail.GetCode()).Outcome()
	if outcome == command.OutcomeRejected {
		// Only a committed write is rejected. This is a read of something absent.
		outcome = command.OutcomeError
	}
	detail = proto.CloneOf(detail)
	detail.Message = strings.ToValidUTF8(detail.GetMessage(), "?")
	w.Header().Set("Content-Type", "application/json")
	writeErrorHeader(w, httpStatus, detail)
	// The message is valid, so only a client that has disconnected causes an error.
	_ = jsonMarshaler.NewEncoder(w).Encode(&sunreachv1.WriteResponse{Outcome: sunreachv1.Outcome(outcome), Error: detail})
}
